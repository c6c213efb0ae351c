//! A mount that has lost a race for a name wins the next one.

use baton_wire::{
    Errno, Ino,
    fs::{Kind, RenameMode::Replace},
    shard::Query,
    timing::WINDOW,
};

use crate::farm::*;

async fn reserve(mount: &Mount, dir: Ino, label: &str, hold: bool) {
    mount
        .ask(dir, Query::Reserve { dir, name: name(label), number: 1, hold })
        .await
        .outcome
        .unwrap();
}

#[test]
fn rivals_stand_back_from_a_reserved_name_until_its_holder_frees_it() {
    script(async |farm| {
        let (holder, rival) = (farm.mount().await, farm.mount().await);
        holder.make(ROOT, "f", Kind::File).await.unwrap();
        reserve(&holder, ROOT, "f", true).await;
        let remover = rival.clone();
        let removal = farm.background(async move { remover.remove(ROOT, "f", false).await });

        // Other names are free, and nobody can end another's reservation.
        rival.make(ROOT, "g", Kind::File).await.unwrap();
        reserve(&rival, ROOT, "f", false).await;
        farm.sleep(ms(500)).await;
        assert!(!removal.is_done());

        assert_eq!(holder.remove(ROOT, "f", false).await, Ok(()));
        reserve(&holder, ROOT, "f", false).await;
        let (outcome, took) = farm.timed(removal.result()).await;
        assert!(outcome == Err(Errno::NOENT) && took < ms(100), "{outcome:?} after {took:?}");
    });
}

#[test]
fn a_move_that_meets_a_reservation_holds_nothing_that_its_holder_needs() {
    script(async |farm| {
        let (holder, rival) = (farm.mount().await, farm.mount().await);
        let from = holder.mkdir_off(ROOT, "from", &[ROOT]).await;
        let to = holder.mkdir_off(ROOT, "to", &[ROOT, from]).await;
        holder.make(from, "first", Kind::Dir).await.unwrap();
        let second = holder.make(from, "second", Kind::Dir).await.unwrap();
        reserve(&holder, to, "target", true).await;
        let rivals_move = farm.background(async move {
            rival.rename((from, "second"), (to, "target"), Replace).await
        });
        farm.sleep(ms(200)).await;

        let (moved, took) =
            farm.timed(holder.rename((from, "first"), (to, "target"), Replace)).await;
        assert!(moved.is_ok() && took < ms(500), "{moved:?} after {took:?}");
        assert!(!rivals_move.is_done());
        reserve(&holder, to, "target", false).await;
        assert_eq!(rivals_move.result().await, Ok(()));
        assert_eq!(holder.look_up(to, "target").await, Some(second));
    });
}

#[test]
fn a_reservation_that_is_never_ended_runs_out_for_the_next_in_line() {
    script(async |farm| {
        let (dead, next) = (farm.mount().await, farm.mount().await);
        reserve(&dead, ROOT, "f", true).await;
        let ((), took) = farm.timed(reserve(&next, ROOT, "f", true)).await;
        assert!(took.abs_diff(WINDOW) < ms(100), "{took:?}");
        let (made, took) = farm.timed(next.make(ROOT, "f", Kind::File)).await;
        assert!(made.is_ok() && took < ms(100), "{made:?} after {took:?}");
    });
}
