//! `baton import` from a source that shows the attributes of NFSv4 or Lustre.

use std::{
    ffi::OsStr,
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, UNIX_EPOCH},
};

use fuser::{
    BackgroundSession, Errno, FileAttr, FileHandle, FileType, Filesystem, Generation, INodeNo,
    LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyDirectory, ReplyEntry, ReplyXattr, Request,
};

use crate::{common::Cluster, run};

const SIZE: u64 = 100_000;

/// A name, which ends in `/` for an empty directory, with its permissions and attributes. An empty
/// attribute is listed but cannot be read.
type Entry = (&'static str, u16, Vec<(&'static str, Vec<u8>)>);

/// One directory, which is the first entry. All belongs to root and group 100.
struct OldServer {
    entries: Vec<Entry>,
    reads: Arc<AtomicUsize>,
}

impl OldServer {
    fn mount(
        cluster: &Cluster,
        at: &str,
        entries: Vec<Entry>,
    ) -> (BackgroundSession, Arc<AtomicUsize>) {
        let (path, reads) = (cluster.dir().join(at), Arc::<AtomicUsize>::default());
        fs::create_dir(&path).unwrap();
        let server = Self { entries, reads: reads.clone() };
        (fuser::spawn_mount(server, path, &Default::default()).unwrap(), reads)
    }

    fn entry(&self, ino: INodeNo) -> &Entry {
        &self.entries[ino.0 as usize - 1]
    }

    fn children(&self) -> impl Iterator<Item = (INodeNo, &str)> {
        (1..).map(INodeNo).zip(self.entries.iter().map(|it| it.0.trim_end_matches('/'))).skip(1)
    }

    fn attr(&self, ino: INodeNo) -> FileAttr {
        let ((name, perm, _), time) = (self.entry(ino), UNIX_EPOCH + Duration::from_secs(1 << 30));
        FileAttr {
            ino,
            size: SIZE,
            blocks: SIZE / 512,
            atime: time,
            mtime: time,
            ctime: time,
            crtime: time,
            kind: if name.ends_with('/') { FileType::Directory } else { FileType::RegularFile },
            perm: *perm,
            nlink: 1,
            uid: 0,
            gid: 100,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        }
    }
}

fn give(reply: ReplyXattr, room: u32, bytes: &[u8]) {
    if room == 0 { reply.size(bytes.len() as u32) } else { reply.data(bytes) }
}

impl Filesystem for OldServer {
    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match self.children().find(|it| parent.0 == 1 && it.1 == name) {
            Some((ino, _)) => reply.entry(&Duration::ZERO, &self.attr(ino), Generation(0)),
            None => reply.error(Errno::ENOENT),
        }
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&Duration::ZERO, &self.attr(ino));
    }

    fn readdir(
        &self,
        _: &Request,
        dir: INodeNo,
        _: FileHandle,
        after: u64,
        mut reply: ReplyDirectory,
    ) {
        for (ino, name) in self.children().filter(|(ino, _)| dir.0 == 1 && ino.0 > after) {
            if reply.add(ino, ino.0, self.attr(ino).kind, name) {
                break;
            }
        }
        reply.ok();
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.reads.fetch_add(1, Relaxed);
        reply.data(&vec![b'x'; SIZE.saturating_sub(offset).min(size.into()) as usize]);
    }

    fn listxattr(&self, _: &Request, ino: INodeNo, room: u32, reply: ReplyXattr) {
        let names = self.entry(ino).2.iter().flat_map(|(name, _)| name.bytes().chain([0]));
        give(reply, room, &Vec::from_iter(names));
    }

    fn getxattr(&self, _: &Request, ino: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        match self.entry(ino).2.iter().find(|it| it.0 == name && !it.1.is_empty()) {
            Some((_, value)) => give(reply, room, value),
            None => reply.error(Errno::ENODATA),
        }
    }
}

/// From entries as `nfs4_getfacl` prints them.
fn nfs4(entries: &str) -> Vec<(&'static str, Vec<u8>)> {
    let bits =
        |letters: &str, order: &str| letters.chars().map(|it| 1 << order.find(it).unwrap()).sum();
    let mut list = (entries.split_whitespace().count() as u32).to_be_bytes().to_vec();
    for entry in entries.split_whitespace() {
        let [kind, flags, who, rights] = Vec::from_iter(entry.split(':'))[..] else {
            panic!("{entry}")
        };
        let head = [
            (kind == "D").into(),
            bits(flags, "fdniSFg"),
            bits(rights, "rwanNxD"),
            who.len() as u32,
        ];
        list.extend(head.into_iter().flat_map(u32::to_be_bytes).chain(who.bytes()));
        list.resize(list.len().next_multiple_of(4), 0);
    }
    vec![("system.nfs4_acl", list), ("system.nfs4_sacl", Vec::new())]
}

#[test]
fn an_import_from_nfs4_lets_nobody_do_what_a_list_denied() {
    let cluster = Cluster::up();
    let entries = vec![
        ("/", 0o775, nfs4("A::OWNER@:rwaDx A:g:GROUP@:rwaDx A::EVERYONE@:rx")),
        (
            "plain",
            0o664,
            nfs4("A::OWNER@:rwa D::OWNER@:x A:g:GROUP@:rwa A::EVERYONE@:r D::EVERYONE@:wax"),
        ),
        ("listless", 0o644, nfs4("")),
        ("barred", 0o644, nfs4("A::OWNER@:rwa D::temp@studio:r A::EVERYONE@:r")),
        ("masked", 0o660, nfs4("A::OWNER@:rwa A::lead@studio:rwa A:g:GROUP@:r")),
        ("vault/", 0o755, nfs4("A::OWNER@:rwaDx D:g:temps@studio:rx A::EVERYONE@:rx")),
        ("drop/", 0o777, nfs4("A::OWNER@:rwaDx A::EVERYONE@:rwax")),
        ("heirs/", 0o755, nfs4("A:fd:OWNER@:rwaDx D:fdi:4321:rx A:fd:EVERYONE@:rx")),
        ("garbled", 0o644, vec![("system.nfs4_acl", vec![0, 0, 0, 1])]),
        ("rich", 0o644, vec![("system.richacl", vec![1])]),
    ];
    let _source = OldServer::mount(&cluster, "src", entries.clone());
    let mut later = entries;
    later[1].2 = nfs4("A::OWNER@:rwa D::4321:rwa A:g:GROUP@:rwa A::EVERYONE@:r");
    let _later = OldServer::mount(&cluster, "later", later);
    run(
        &cluster,
        r#"baton import src mnt/0/to >said 2>named
        cmp src/barred mnt/1/to/barred
        modes=$(cd mnt/1/to; stat -c %a . plain listless barred masked vault drop garbled rich | xargs)
        test "$modes" = '775 664 644 600 640 700 1777 600 600'
        grep 'Left behind system.nfs4_acl on 9 ' said
        test "$(basename -a $(cut -d: -f1 named) | sort | xargs)" = 'barred drop garbled heirs masked rich vault'
        baton import --check src mnt/1/to
        as_user cat mnt/1/to/plain >/dev/null
        fails denied as_user cat mnt/1/to/barred
        echo secret >mnt/0/to/heirs/new; fails denied as_user cat mnt/1/to/heirs/new

        fails 'another mode' baton import --check later mnt/1/to
        baton import later mnt/0/to
        fails denied as_user cat mnt/1/to/plain"#,
    );
}

#[test]
fn an_import_from_lustre_leaves_its_layouts_behind_and_catches_up_without_reading() {
    let cluster = Cluster::up();
    let striped = |layout: u8| {
        let private = ["lustre.lov", "trusted.lov", "trusted.lma"].map(|it| (it, vec![layout]));
        let kept = ["user.note", "trusted.note"].map(|it| (it, b"final".to_vec()));
        vec![("/", 0o755, Vec::new()), ("frame", 0o644, [&private[..], &kept].concat())]
    };
    let _source = OldServer::mount(&cluster, "src", striped(1));
    let (_later, reads) = OldServer::mount(&cluster, "later", striped(2));
    run(
        &cluster,
        r#"baton import src mnt/0/to >said
        grep 'Left behind lustre.lov on 1 ' said; cmp src/frame mnt/1/to/frame
        test "$(getfattr -m - mnt/1/to/frame | tail -n +2 | xargs)" = 'trusted.note user.note'
        echo rot | dd of=mnt/1/to/frame conv=notrunc; touch -mr src/frame mnt/1/to/frame
        baton import later mnt/0/to >said; grep '1 files show no change' said"#,
    );
    assert_eq!(reads.load(Relaxed), 0);
    run(&cluster, "baton import --verify later mnt/0/to; cmp src/frame mnt/1/to/frame");
}
