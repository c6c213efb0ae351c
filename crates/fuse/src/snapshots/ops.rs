//! Answers the kernel's requests from snapshots.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use baton_fuse_proto::{
    abi, convert,
    request::{Node, Op, Request},
};
use baton_fuse_sys::{device::Device, pool::Pool};
use baton_host::{Map, Time};
use baton_snapshot::{Frozen, Reader};
use baton_wire::{
    Errno,
    fs::{Attr, Kind, NAME_MAX},
    snapshot::{Part, Past},
    timing::{PATIENCE, WINDOW},
};
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::{Immutable, IntoBytes};

use super::{
    deletions::Traffic,
    nodes::{Nodes, TOP},
};

/// For a name within a snapshot. Every walk checks its directory's attributes, which [lapse](Server::trust_left).
const NAME_LIFETIME: Duration = Duration::from_secs(3600);
/// For the names of the snapshots themselves, which can be given again.
const TOP_LIFETIME: Duration = Duration::ZERO;
/// `.` and `..` have the cookies 1 and 2.
const DOTS: u64 = 2;
const LOOK_EVERY: Duration = Duration::from_millis(20);
const BLOCK_SIZE: u32 = 4096;
/// Each takes up to 150 KB.
const LISTINGS_MAX: usize = 128;
const PRUNE_EVERY: Duration = Duration::from_millis(50);

type Reply = Result<Vec<u8>, Errno>;

pub struct Server {
    reader: Reader,
    only: Option<u64>,
    device: Arc<Device>,
    pub nodes: RefCell<Nodes>,
    /// The last page of some open directories, each with the cookie that it was asked for from.
    listings: RefCell<Map<u64, (u64, Rc<Past>)>>,
    pub traffic: Traffic,
    files_max: usize,
    pruner: Pool,
    pruned_at: Cell<Time>,
}

/// One line of a listing.
struct Row<'a> {
    name: &'a [u8],
    cookie: u64,
    kind: Kind,
    /// `None` for the directory of snapshots.
    inode: Option<Frozen>,
    attr: Option<Attr>,
}

impl Server {
    pub fn new(reader: Reader, only: Option<u64>, device: Arc<Device>, files_max: usize) -> Self {
        let (nodes, listings, traffic, pruned_at) = Default::default();
        let pruner = Pool::at_most(1, "fuse-prune", device.clone());
        Self { reader, only, device, nodes, listings, traffic, files_max, pruner, pruned_at }
    }

    /// The kernel would keep every file that it has seen until it ran short of memory, and so would we.
    /// Dropping an inode waits for its reads, so that is left to another thread.
    fn prune(&self) {
        let now = self.reader.host().now();
        if now < self.pruned_at.get() + PRUNE_EVERY || self.pruner.is_busy() {
            return;
        }
        self.pruned_at.set(now);
        if self.device.prune(&[])
            && let surplus = self.nodes.borrow_mut().surplus(self.files_max)
            && !surplus.is_empty()
        {
            drop(self.pruner.run(move |device| device.prune(&surplus)));
        }
    }

    pub fn begin(self: &Rc<Self>, request: Request, op: Op) {
        self.prune();
        match op {
            Op::Forget(forgotten) => forgotten
                .iter()
                .for_each(|it| self.nodes.borrow_mut().forget(Node(it.node), it.lookups)),
            // Every request ends by itself.
            Op::Interrupt { .. } => {}
            op => {
                let server = self.clone();
                self.reader.host().spawn(async move {
                    let (is_read, host) = (matches!(op, Op::Read(_)), server.reader.host());
                    let answer = server.answer(&request, op);
                    let answer = match is_read {
                        true => server.traffic.read(host, request.node, answer).await,
                        false => answer.await,
                    };
                    match answer {
                        Ok(body) => server.device.reply(request.unique, &body),
                        Err(error) => server.device.fail(request.unique, error),
                    }
                });
            }
        }
    }

    /// What the kernel may have cached of these snapshots.
    pub fn nodes_of(&self, is_wanted: impl Fn(u64) -> bool) -> Vec<Node> {
        let mut nodes = self.nodes.borrow().of(&is_wanted);
        nodes.extend(self.only.filter(|it| is_wanted(*it)).map(|_| TOP));
        nodes
    }

    /// For how much longer the map's snapshots can be taken to exist, since a deletion returns only a window after
    /// it was decided. The kernel's attributes last as long. It checks them before each read, and so needs no purge
    /// from a daemon that may be stopped.
    pub fn trust_left(&self) -> Duration {
        let now = self.reader.host().now();
        let end = self.reader.map().last_heard().map_or(now, |heard| heard + WINDOW);
        end.max(now) - now
    }

    /// If so, any snapshot may have been deleted.
    pub fn is_out_of_touch(&self) -> bool {
        self.trust_left().is_zero()
    }

    fn is_kept(&self, inode: Frozen) -> bool {
        self.reader.map().get().snapshots.contains_key(&inode.snapshot)
    }

    async fn answer(&self, request: &Request, op: Op) -> Reply {
        if matches!(op, Op::OpenDir | Op::Lookup(_)) {
            crate::export::refuse_nfsd(request)?;
        }
        match (op, request.node, self.only) {
            // From now on the kernel opens files without asking, and keeps their pages.
            (Op::Open(_) | Op::Flush(_), ..) => Err(Errno::NOSYS),
            (Op::OpenDir, ..) => {
                reply(&abi::OpenOut { handle: request.unique, ..Default::default() })
            }
            (Op::ReleaseDir { handle }, ..) => {
                self.listings.borrow_mut().remove(&handle);
                reply(&())
            }
            (Op::Release { .. } | Op::Fsync { .. } | Op::SyncAll | Op::Nothing, ..) => reply(&()),
            (Op::Statfs, ..) => reply(&abi::StatfsOut {
                block_size: BLOCK_SIZE,
                fragment_size: BLOCK_SIZE,
                name_max: NAME_MAX as u32,
                ..Default::default()
            }),
            (Op::Refused(error), ..) => Err(error),
            (op, TOP, None) => self.answer_for_top(op).await,
            (op, TOP, Some(snapshot)) => {
                self.answer_for(Frozen::root_of(snapshot), request, op).await
            }
            (op, node, _) => {
                let inode = self.nodes.borrow().get(node).ok_or(Errno::STALE)?;
                self.answer_for(inode, request, op).await
            }
        }
    }

    async fn answer_for_top(&self, op: Op) -> Reply {
        match op {
            Op::GetAttr(_) => {
                let latest =
                    self.reader.map().get().snapshots.values().last().map(|it| it.taken.secs);
                let (mode, time) = (libc::S_IFDIR | 0o555, latest.unwrap_or(0));
                let attr = abi::Attr {
                    ino: TOP.0,
                    mode,
                    nlink: 1,
                    mtime: time,
                    ctime: time,
                    ..Default::default()
                };
                reply(&convert::attr_out(attr, TOP_LIFETIME))
            }
            Op::Lookup(name) => {
                let name = str::from_utf8(&name.0).map_err(|_| Errno::NOENT)?;
                if !self.is_out_of_touch() {
                    match self.look_up_snapshot(name).await {
                        Err(Errno::NOENT | Errno::STALE) => {}
                        found => return found,
                    }
                }
                self.await_news().await?;
                self.look_up_snapshot(name).await
            }
            Op::ReadDir { io, plus } => {
                if io.offset == 0 {
                    self.await_news().await?;
                }
                let map = self.reader.map().get();
                let rows = map.snapshots.iter().map(|(number, it)| {
                    Row::directory(&it.name, DOTS + number, Some(Frozen::root_of(*number)))
                });
                Ok(self.listing(Row::dots(None, None).chain(rows), &io, plus))
            }
            Op::GetXattr { .. } => Err(Errno::NODATA),
            Op::ListXattr { room } => convert::within(Vec::new(), room),
            _ => Err(Errno::ROFS),
        }
    }

    /// The check comes last, so that no answer reaches the kernel after the snapshot's purge.
    async fn answer_for(&self, inode: Frozen, request: &Request, op: Op) -> Reply {
        let body = self.read_for(inode, request, op).await?;
        if self.is_out_of_touch() {
            self.await_news().await?;
        }
        if self.is_kept(inode) { Ok(body) } else { Err(Errno::STALE) }
    }

    async fn read_for(&self, inode: Frozen, request: &Request, op: Op) -> Reply {
        let reader = &self.reader;
        match op {
            Op::GetAttr(_) => {
                let attr = self.attr(inode, &reader.stat(inode).await?);
                reply(&convert::attr_out(attr, self.trust_left()))
            }
            Op::Lookup(name) => reply(&match reader.look_up(inode, &name).await? {
                Some(attr) => self.entry(inode.with(attr.ino), &attr, NAME_LIFETIME),
                None => convert::entry_out(0, Default::default(), NAME_LIFETIME, Duration::ZERO),
            }),
            Op::Read(io) => reader.read(inode, io.offset, io.size).await,
            Op::ReadLink => reader.read(inode, 0, libc::PATH_MAX as u32).await,
            Op::Seek(args) => reply(
                &reader.seek(inode, args.offset, args.whence as i32 == libc::SEEK_DATA).await?,
            ),
            Op::ReadDir { io, plus } => {
                let page = self.page(inode, &io).await?;
                let rows = page.children.iter().map(|child| Row {
                    name: &child.name.0,
                    cookie: child.name.cookie(),
                    kind: child.entry.kind,
                    inode: Some(inode.with(child.entry.ino)),
                    attr: child.attr,
                });
                let dots = Row::dots(Some(inode), Some(inode.with(page.attr.parent)));
                Ok(self.listing(dots.chain(rows), &io, plus))
            }
            Op::GetXattr { name, room } => {
                convert::xattr(&reader.ask(inode, Part::Xattrs).await?.xattrs, &name, room)
            }
            Op::ListXattr { room } => {
                let xattrs = reader.ask(inode, Part::Xattrs).await?.xattrs;
                convert::within(convert::xattr_names(&xattrs, request.caller), room)
            }
            _ => Err(Errno::ROFS),
        }
    }

    /// The shard is asked each time, since it knows if the snapshot has been deleted.
    async fn look_up_snapshot(&self, name: &str) -> Reply {
        let root =
            Frozen::root_of(self.reader.map().get().snapshot_named(name).ok_or(Errno::NOENT)?);
        let attr = self.reader.stat(root).await?;
        if !self.is_kept(root) {
            return Err(Errno::STALE);
        }
        reply(&self.entry(root, &attr, TOP_LIFETIME))
    }

    /// Waits for the council's next word, which brings the names that snapshots have now.
    async fn await_news(&self) -> Result<(), Errno> {
        let (host, began) = (self.reader.host(), self.reader.host().now());
        while !self.reader.map().has_heard_since(began) {
            if host.now() - began > PATIENCE {
                tracing::warn!("EIO: the council does not say which snapshots there are");
                return Err(Errno::IO);
            }
            host.sleep(LOOK_EVERY).await;
        }
        Ok(())
    }

    /// One that has a child beyond the reader's offset, unless the directory has none.
    async fn page(&self, dir: Frozen, io: &abi::IoIn) -> Result<Rc<Past>, Errno> {
        let mut from = io.offset.saturating_add(1);
        let mut page = self.listings.borrow().get(&io.handle).filter(|it| it.0 <= from).cloned();
        loop {
            if let Some((_, page)) = page {
                let has_more = page.children.last().is_some_and(|it| it.name.cookie() > io.offset);
                let Some(next) = page.next.filter(|_| !has_more) else { return Ok(page) };
                from = from.max(next);
            }
            let fetched = (from, Rc::new(self.reader.ask(dir, Part::Children(from)).await?));
            let mut listings = self.listings.borrow_mut();
            if listings.len() >= LISTINGS_MAX {
                listings.clear();
            }
            listings.insert(io.handle, fetched.clone());
            page = Some(fetched);
        }
    }

    fn listing<'a>(
        &self,
        rows: impl Iterator<Item = Row<'a>>,
        io: &abi::IoIn,
        plus: bool,
    ) -> Vec<u8> {
        let mut bytes = Vec::new();
        for row in rows.filter(|row| row.cookie > io.offset) {
            if bytes.len() + convert::dirent_len(row.name.len(), plus) > io.size as usize {
                break;
            }
            if plus {
                let entry =
                    row.inode.zip(row.attr).map(|(it, attr)| self.entry(it, &attr, NAME_LIFETIME));
                bytes.extend_from_slice(entry.unwrap_or_default().as_bytes());
            }
            let ino = row.inode.map_or(TOP.0, |it| self.shown_number(it));
            convert::push_dirent(&mut bytes, row.name, ino, row.kind, row.cookie);
        }
        bytes
    }

    fn entry(&self, inode: Frozen, attr: &Attr, name_lifetime: Duration) -> abi::EntryOut {
        let node = self.nodes.borrow_mut().count_lookup(inode);
        convert::entry_out(node.0, self.attr(inode, attr), name_lifetime, self.trust_left())
    }

    fn attr(&self, inode: Frozen, attr: &Attr) -> abi::Attr {
        abi::Attr { ino: self.shown_number(inode), ..convert::attr(attr) }
    }

    /// `diff` and `cp` take two files of one mount for the same if their numbers are.
    fn shown_number(&self, Frozen { snapshot, ino }: Frozen) -> u64 {
        if self.only.is_some() { ino.0 } else { ino.0 ^ xxh3_64(&snapshot.to_le_bytes()) >> 1 }
    }
}

impl<'a> Row<'a> {
    fn directory(name: &'a str, cookie: u64, inode: Option<Frozen>) -> Self {
        Self { name: name.as_bytes(), cookie, kind: Kind::Dir, inode, attr: None }
    }

    fn dots(dir: Option<Frozen>, parent: Option<Frozen>) -> impl Iterator<Item = Self> {
        [Self::directory(".", 1, dir), Self::directory("..", DOTS, parent)].into_iter()
    }
}

fn reply(body: &(impl IntoBytes + Immutable)) -> Reply {
    Ok(body.as_bytes().to_vec())
}
