//! Any changes that a mount can spell, access control lists among them, and all that a shard keeps.

use baton_fuzz::{calls, fuzz, join, parts, value, values, zeros};

use super::*;
use crate::peer;

/// The owner, user 1001, the group, the mask and the others.
const ACL: &[u8] = b"\x02\0\0\0\x01\0\x07\0\0\0\0\0\x02\0\x06\0\xe9\x03\0\0\
    \x04\0\x05\0\0\0\0\0\x10\0\x07\0\0\0\0\0\x20\0\0\0\0\0\0\0";

fn furnished() -> (Shard, Ino, Ino) {
    let mut shard = Shard::new();
    let dir = shard.make(Ino::ROOT, "d", Kind::Dir, ROOT_USER);
    let file = shard.make(Ino::ROOT, "f", Kind::File, ROOT_USER);
    (shard, dir, file)
}

#[test]
fn fuzz_changes() {
    let (_, dir, ino) = furnished();
    let (to_name, mode) = (name("g"), baton_wire::fs::RenameMode::Replace);
    let extents = vec![Extent { offset: 3, data: Data::Inline("abc".into()) }];
    let changes = [
        Change::Write {
            ino,
            extents,
            mtime: Timestamp::default(),
            times: None,
            token: None,
            release: false,
            strip: Default::default(),
            claim: None,
        },
        Change::Append { ino, data: Data::Inline("def".into()), strip: Default::default() },
        Change::Punch { ino, from: 4, to: 7, strip: Default::default() },
        Change::Link { dir, name: name("l"), ino },
        Change::Rename {
            dir,
            name: name("l"),
            to_dir: Ino::ROOT,
            to_name,
            to_seq: 0,
            mode,
            victim: None,
            cached: [None; 2],
            caller: ROOT_USER,
        },
        unlink("f", ROOT_USER),
    ];
    let others = (0..16).map(|tag| [vec![tag, ino.0 as u8], zeros()].concat());
    let examples: Vec<_> = others.chain([join(changes.iter().map(encode))]).collect();
    fuzz(&examples, 5_000, |input| {
        let (mut shard, ..) = furnished();
        for change in parts(input).filter_map(value) {
            shard.apply(Command::Change(shard.rehearse(change)));
        }
        shard.apply(Command::Reap { through: shard.index });
        assert!(!shard.table.is_poisoned());
    });
}

#[test]
fn fuzz_access_control_lists() {
    fuzz(&[ACL.to_vec()], 2_000, |list| {
        let (mut shard, ino, _) = furnished();
        for name in ["system.posix_acl_access", "system.posix_acl_default"] {
            let (name, value) = (name.into(), Some(Bytes::copy_from_slice(list)));
            drop(shard.change(Change::SetXattr {
                ino,
                name,
                value,
                mode: XattrMode::Any,
                owner: None,
            }));
        }
        for ino in [ino, shard.make(ino, "child", Kind::Dir, ROOT_USER)] {
            shard.chmod(ino, 0o640);
            assert_eq!(shard.inode(ino).attr.mode, 0o640);
        }
    });
}

#[test]
fn fuzz_shard_records_and_messages() {
    fuzz(&[zeros(), [baton_wire::Level::NEWEST.encode(&()), zeros()].concat()], 5_000, |bytes| {
        values!(bytes => Command, records::Born<Inode>, records::Xattrs, (Name, baton_wire::fs::Entry), Data,
            change::Receipt, locks::Locks, locks::Waiter, intents::Intent, sessions::Expiries, sessions::Floors);
        calls!(bytes => peer::Sight, peer::Propose, peer::Finish, peer::Resolve, peer::Relayed, peer::Offer);
        calls!(bytes => peer::RecallAll, peer::CensusOfAll);
        values!(bytes => peer::Cramped, peer::OpenFiles);
    });
}
