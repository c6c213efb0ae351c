//! I4: nothing shows before every conflicting token is returned or void.

use std::{cell::Cell, future::ready, rc::Rc};

use baton_wire::{
    Errno,
    fs::{Kind, RenameMode},
    shard::{Ask, Change, Detail, Query, Refusal},
    timing::{SEIZE_AFTER, WINDOW},
    token::{Progress, Token, YieldPages},
};
use futures::future::{join, join_all};

use crate::farm::*;

#[test]
fn a_change_waits_for_its_recall_and_reads_meanwhile_get_no_token() {
    script(async |farm| {
        let (writer, holder, reader) = (farm.mount().await, farm.mount().await, farm.mount().await);
        let ino = writer.make(ROOT, "f", Kind::File).await.unwrap();
        assert!(holder.is_granted(ino).await);
        holder.returns_tokens.set(false);

        let append = farm.background(async move { writer.append(ino, "new").await });
        farm.sleep(ms(1000)).await;
        assert!(holder.recalled.borrow().contains(&Token::Inode(ino)));
        assert_eq!(reader.stat(ino).await.unwrap().size, 0);
        assert!(!reader.is_granted(ino).await && !append.is_done());

        holder.returns_tokens.set(true);
        append.result().await.unwrap();
        assert_eq!(reader.stat(ino).await.unwrap().size, 3);
        assert!(reader.recalled.borrow().is_empty());
    });
}

/// A mount gives up after a minute of `Working`, but never while it hears `Advancing`.
#[test]
fn a_claim_hears_of_progress_for_as_long_as_the_claimant_writes_pages_back() {
    script(async |farm| {
        let (claimant, rival) = (farm.mount().await, farm.mount().await);
        let ino = claimant.make(ROOT, "f", Kind::File).await.unwrap();
        let step = Rc::new(Cell::new(1));
        let (per_call, count) = (step.clone(), Cell::new(0));
        claimant.rpc.serve(move |_, _: YieldPages| {
            count.set(count.get() + per_call.get());
            ready(Progress::Working(count.get()))
        });
        let (shard, query) = (ino.shard(), Query::Claim { ino, number: 1 });
        claimant.ask(ino, query.clone()).await;
        let ask = Ask { header: rival.header(shard), confirm: false, query };
        let refusal =
            async || rival.rpc.call(rival.leader(shard), &ask, ms(1000)).await.unwrap().err();
        assert_eq!(refusal().await, Some(Refusal::Advancing));
        step.set(0);
        farm.sleep(ms(500)).await;
        assert_eq!(refusal().await, Some(Refusal::Working));
    });
}

#[test]
fn a_dead_reader_delays_one_change_by_its_window() {
    script(async |farm| {
        let (writer, holder) = (farm.mount().await, farm.mount().await);
        let mut files = Vec::new();
        for label in ["a", "b"] {
            files.push(writer.make(ROOT, label, Kind::File).await.unwrap());
            assert!(holder.is_granted(*files.last().unwrap()).await);
        }
        farm.power_cut(holder.session.node);
        let (_, first) = farm.timed(writer.append(files[0], "x")).await;
        let (_, second) = farm.timed(writer.append(files[1], "x")).await;
        assert!((WINDOW - ms(200)..WINDOW + ms(500)).contains(&first), "{first:?}");
        assert!(second < ms(100), "{second:?}");
    });
}

#[test]
fn a_sender_that_is_ahead_is_recalled_before_anyone_sees_its_change() {
    script(async |farm| {
        let (sender, other) = (farm.mount().await, farm.mount().await);
        sender.catches_up.set(false);
        for (label, reveal) in [("looked-up", 0), ("listed", 1), ("collided", 2)] {
            farm.sleep(ms(5000)).await;
            assert_eq!(sender.look_up(ROOT, label).await, None);
            sender.make(ROOT, label, Kind::File).await.unwrap();
            assert_eq!(sender.recalled.take(), []);
            match reveal {
                0 => assert!(other.look_up(ROOT, label).await.is_some()),
                1 => assert!(other.list(ROOT).await.contains_key(&name(label))),
                _ => assert_eq!(other.make(ROOT, label, Kind::File).await, Err(Errno::EXIST)),
            }
            assert!(sender.recalled.take().contains(&Token::Name(ROOT, name(label))), "{label}");
        }
    });
}

#[test]
fn a_link_count_shows_no_unlink_while_the_sender_may_still_resolve_the_name() {
    script(async |farm| {
        let (sender, other) = (farm.mount().await, farm.mount().await);
        let near = sender.make(ROOT, "near", Kind::File).await.unwrap();
        let far = sender.mkdir_off(ROOT, "far", &[ROOT]).await;
        sender.catches_up.set(false);
        for (label, ino, directory) in [("near", near, false), ("far", far, true)] {
            sender.look_up(ROOT, label).await;
            sender.remove(ROOT, label, directory).await.unwrap();
            assert_eq!(other.stat(ino).await.unwrap().nlink, 0);
            assert!(sender.recalled.take().contains(&Token::Name(ROOT, name(label))), "{label}");
        }
    });
}

#[test]
fn a_parent_s_link_count_shows_no_mkdir_while_the_sender_may_still_miss_the_name() {
    script(async |farm| {
        let (sender, other) = (farm.mount().await, farm.mount().await);
        sender.catches_up.set(false);
        sender.look_up(ROOT, "d").await;
        sender.make(ROOT, "d", Kind::Dir).await.unwrap();
        assert_eq!(other.stat(ROOT).await.unwrap().nlink, 3);
        assert!(sender.recalled.take().contains(&Token::Name(ROOT, name("d"))));
    });
}

#[test]
fn a_sender_that_has_caught_up_keeps_its_tokens() {
    script(async |farm| {
        let (sender, other) = (farm.mount().await, farm.mount().await);
        sender.look_up(ROOT, "f").await;
        sender.make(ROOT, "f", Kind::File).await.unwrap();
        sender.ask(ROOT, Query::Return { tokens: Vec::new() }).await;
        other.list(ROOT).await;
        assert_eq!(sender.recalled.take(), []);
    });
}

#[test]
fn a_renamer_holds_the_new_name_without_being_granted_it() {
    script(async |farm| {
        let (sender, other) = (farm.mount().await, farm.mount().await);
        let far = sender.mkdir_off(ROOT, "far", &[ROOT]).await;
        sender.make(ROOT, "old", Kind::File).await.unwrap();
        sender.recalled.take();
        sender.rename((ROOT, "old"), (far, "new"), RenameMode::Replace).await.unwrap();
        assert_eq!(sender.recalled.take(), []);
        other.remove(far, "new", false).await.unwrap();
        assert!(sender.recalled.take().contains(&Token::Name(far, name("new"))));
    });
}

#[test]
fn a_name_that_changes_its_inode_before_the_apply_is_recalled_for_again() {
    script(async |farm| {
        let (a, b, holder) = (farm.mount().await, farm.mount().await, farm.mount().await);
        let mut files = Vec::new();
        for label in ["x", "y", "target"] {
            files.push(a.make(ROOT, label, Kind::File).await.unwrap());
        }
        let rename = |mount: Mount, from| async move {
            mount.rename((ROOT, from), (ROOT, "target"), RenameMode::Replace).await.unwrap();
        };
        join(rename(a, "x"), rename(b, "y")).await;
        let links = join_all(files.iter().map(async |ino| holder.stat(*ino).await.unwrap().nlink));
        assert_eq!(links.await.iter().sum::<u32>(), 1);
    });
}

#[test]
fn stat_rename_and_unlink_never_wait_for_a_writer_but_a_read_does() {
    script(async |farm| {
        let (writer, other) = (farm.mount().await, farm.mount().await);
        let token = writer.open_new(ROOT, "f").await;
        let ino = token.ino;
        assert!(!other.is_granted(ino).await);
        other.rename((ROOT, "f"), (ROOT, "g"), RenameMode::Replace).await.unwrap();
        other.remove(ROOT, "g", false).await.unwrap();
        assert_eq!(writer.write_recalls.take(), []);

        let read = Query::Read { ino, offset: 0, len: 1 };
        let read = farm.background(async move { other.ask(ino, read).await });
        farm.sleep(ms(1000)).await;
        assert!(!read.is_done() && writer.write_recalls.borrow().contains(&token));
        writer.submit(ino, buffered_write(token, "data", true)).await.unwrap();
        assert_eq!(read.result().await.facts.views[0].attr.size, 4);
    });
}

#[test]
fn a_holder_that_renews_but_is_cut_off_from_the_shard_loses_that_token_alone() {
    script(async |farm| {
        let (stuck, other) = (farm.mount().await, farm.mount().await);
        let (lost, kept) = (stuck.open_new(ROOT, "a").await, stuck.open_new(ROOT, "b").await);
        let node = stuck.session.node;
        farm.set_filter(move |it| {
            match it.to.node == node && it.request::<baton_wire::token::RecallWrite>().is_some() {
                true => baton_world::Verdict::Drop,
                false => baton_world::Verdict::Pass,
            }
        });
        let (outcome, took) = farm.timed(other.append(lost.ino, "x")).await;
        assert!(outcome.is_ok() && (SEIZE_AFTER..SEIZE_AFTER + ms(1000)).contains(&took));
        farm.clear_filter();
        assert_eq!(stuck.submit(ROOT, buffered_write(lost, "old", false)).await, Err(Errno::IO));
        stuck.submit(ROOT, buffered_write(kept, "new", true)).await.unwrap();
    });
}

#[test]
fn a_new_leader_changes_nothing_while_old_tokens_may_be_in_use() {
    script(async |farm| {
        let (writer, holder) = (farm.mount().await, farm.mount().await);
        let ino = writer.make(ROOT, "f", Kind::File).await.unwrap();
        assert!(holder.is_granted(ino).await);
        let term = holder.map.get().shards[&ROOT.shard()].term;
        farm.kill(writer.leader(ROOT.shard()));
        // It renews to the last moment before it would hear of the new term.
        farm.set_filter({
            let node = holder.session.node;
            move |packet| match packet.to.node == node {
                true => baton_world::Verdict::Drop,
                false => baton_world::Verdict::Pass,
            }
        });
        let (_, took) = farm.timed(writer.append(ino, "x")).await;
        assert_eq!(holder.map.get().shards[&ROOT.shard()].term, term);
        assert!(took >= WINDOW - ms(200), "{took:?}");
    });
}

#[test]
fn a_new_leader_shows_at_once_what_is_calm_but_not_what_a_sender_was_ahead_on() {
    script(async |farm| {
        let (sender, reader) = (farm.mount().await, farm.mount().await);
        let calm = sender.make(ROOT, "calm", Kind::File).await.unwrap();
        let stirred = sender.make(ROOT, "stirred", Kind::File).await.unwrap();
        assert!(sender.is_granted(stirred).await);
        sender.catches_up.set(false);
        sender.append(stirred, "x").await.unwrap();
        farm.sleep(ms(2000)).await;

        let died = farm.now();
        farm.power_cut(reader.leader(ROOT.shard()));
        farm.power_cut(sender.session.node);
        assert!(reader.is_granted(calm).await);
        assert!(farm.now() - died < WINDOW - ms(500), "{:?}", farm.now() - died);
        assert_eq!(reader.stat(stirred).await.unwrap().size, 1);
        assert!(farm.now() - died >= WINDOW - ms(200));
    });
}

#[test]
fn rivals_get_no_tokens_and_share_commits_until_things_cool() {
    script(async |farm| {
        let mounts = [farm.mount().await, farm.mount().await];
        let ino = mounts[0].make(ROOT, "manifest", Kind::File).await.unwrap();
        for turn in 0..4 {
            mounts[turn % 2].append(ino, "x").await.unwrap();
        }
        assert!(!mounts[0].is_granted(ino).await);
        assert_eq!(
            mounts[0].submit(ino, Change::Acquire { ino }).await,
            Ok(Detail::Acquired(None))
        );

        let (_, one) = farm.timed(mounts[0].append(ino, "x")).await;
        let (_, many) =
            farm.timed(join_all((0..200).map(|n| mounts[n % 2].append(ino, "x")))).await;
        assert!(many < one * 10, "one took {one:?} and 200 took {many:?}");
        assert_eq!(mounts[0].stat(ino).await.unwrap().size, 205);

        farm.sleep(ms(5000)).await;
        assert!(mounts[0].is_granted(ino).await);
    });
}

#[test]
fn a_file_that_one_node_rewrites_now_and_then_is_granted_again_at_once() {
    script(async |farm| {
        let (publisher, reader) = (farm.mount().await, farm.mount().await);
        let ino = publisher.make(ROOT, "texture", Kind::File).await.unwrap();
        for _ in 0..10 {
            assert!(reader.is_granted(ino).await);
            farm.sleep(ms(1000)).await;
            publisher.append(ino, "x").await.unwrap();
        }
    });
}

#[test]
fn a_cold_directory_costs_one_round_trip() {
    script(async |farm| {
        let (maker, reader) = (farm.mount().await, farm.mount().await);
        for label in ["a", "b", "c"] {
            let token = maker.open_new(ROOT, label).await;
            maker.submit(ROOT, buffered_write(token, "small", true)).await.unwrap();
        }
        maker.ask(ROOT, Query::Return { tokens: Vec::new() }).await;
        let lookup = Query::Lookup { dir: ROOT, name: name("b"), whole: true, omit_layout: false };
        let facts = reader.ask(ROOT, lookup).await.facts;
        assert!(facts.page.is_some_and(|page| page.last && page.entries.len() == 3));
        assert!(facts.views.len() == 4 && facts.views.iter().all(|view| view.granted));
        assert_eq!(facts.views.iter().filter(|view| view.layout.is_some()).count(), 3);
    });
}

#[test]
fn a_full_token_table_recalls_and_then_grants_again() {
    script_with(baton_shard::Config { tokens: 16, ..Default::default() }, async |farm| {
        let mount = farm.mount().await;
        let mut last = ROOT;
        for n in 0..10 {
            last = mount.make(ROOT, &n.to_string(), Kind::File).await.unwrap();
        }
        assert!(!mount.is_granted(last).await);
        assert!(mount.is_granted(ROOT).await && farm.mount().await.is_granted(ROOT).await);
        farm.sleep(ms(1000)).await;
        let recalled = mount.recalled.take();
        assert!((2..=4).contains(&recalled.len()), "{recalled:?}");
        assert!(!recalled.contains(&Token::Inode(ROOT)));
        assert!(mount.is_granted(last).await);
    });
}

#[test]
fn a_change_waits_for_every_one_of_many_holders() {
    script(async |farm| {
        let writer = farm.mount().await;
        let ino = writer.make(ROOT, "scene", Kind::File).await.unwrap();
        let mut holders = Vec::new();
        for _ in 0..50 {
            holders.push(farm.mount().await);
            assert!(holders.last().unwrap().is_granted(ino).await);
        }
        // The leader watches the last holder, which here is not the last to answer.
        let (early, late) = (&holders[49], &holders[7]);
        [early, late].iter().for_each(|holder| holder.returns_tokens.set(false));
        let append = farm.background(async move { writer.append(ino, "new").await });
        for holder in [early, late] {
            farm.sleep(ms(500)).await;
            assert!(!append.is_done());
            holder.returns_tokens.set(true);
        }
        let (appended, took) = farm.timed(append.result()).await;
        assert!(appended.is_ok() && took < ms(400), "{took:?}");
    });
}
