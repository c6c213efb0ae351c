//! A daemon that is killed together with its supervisor, under a service manager that keeps descriptors.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::IoSliceMut,
    mem::MaybeUninit,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::{fs::FileExt, net::UnixDatagram, process::CommandExt},
    },
    process::{Child, Command, Stdio},
    sync::mpsc,
    thread,
};

use rustix::{
    event::epoll,
    net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags},
};

use crate::{
    SOON,
    common::{BATON, signals::signal, within},
    farm::Farm,
};

/// Speaks systemd's side of `FDSTORE` and `LISTEN_FDS` to node 0.
struct Manager {
    socket: UnixDatagram,
    store: BTreeMap<String, OwnedFd>,
    dir: std::path::PathBuf,
    node: Option<Child>,
    is_ready: bool,
}

impl Manager {
    /// Starts the node with all that is in the store, and waits until it has mounted and deposited its door.
    fn start(&mut self, survives_crashes: bool) {
        self.listen();
        let mut node = Command::new("sh");
        node.args(["-c", "LISTEN_PID=$$ exec \"$@\"", "sh", BATON, "node"]).current_dir(&self.dir);
        node.args(["--config", "conf/0/node.toml", "--supervisor-pid-file", "supervisor.pid"]);
        node.env("NOTIFY_SOCKET", self.dir.join("notify"));
        node.env("BATON_SURVIVE_CRASHES", survives_crashes.to_string());
        if !self.store.is_empty() {
            node.env("LISTEN_FDS", self.store.len().to_string());
            node.env("LISTEN_FDNAMES", Vec::from_iter(self.store.keys().cloned()).join(":"));
        }
        let high = |fd| rustix::io::fcntl_dupfd_cloexec(fd, 200).unwrap();
        let copies = Vec::from_iter(self.store.values().map(high));
        // SAFETY: the closure only makes system calls.
        unsafe {
            node.pre_exec(move || {
                copies.iter().zip(3..).for_each(|(fd, to)| _ = libc::dup2(fd.as_raw_fd(), to));
                Ok(())
            });
        }
        let log = File::options().append(true).open(self.dir.join("log/0.log")).unwrap();
        self.node =
            Some(node.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn().unwrap());
        drop(node);
        self.is_ready = false;
        within(3 * SOON, || {
            self.listen();
            (self.is_ready && self.store.contains_key("door")).then_some(())
        });
    }

    fn listen(&mut self) {
        loop {
            let (mut text, mut space) = ([0; 4096], [MaybeUninit::uninit(); 256]);
            let mut control = RecvAncillaryBuffer::new(&mut space);
            let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
            let parts = &mut [IoSliceMut::new(&mut text)];
            let Ok(message) = rustix::net::recvmsg(&self.socket, parts, &mut control, flags) else {
                return;
            };
            let text = String::from_utf8_lossy(&text[..message.bytes]);
            let has = |wanted| text.lines().any(|line| line == wanted);
            let name = text.lines().find_map(|it| it.strip_prefix("FDNAME=")).unwrap_or("stored");
            self.is_ready |= has("READY=1");
            if has("FDSTOREREMOVE=1") {
                self.store.remove(name);
            }
            if let Some(RecvAncillaryMessage::ScmRights(mut fds)) = control.drain().next()
                && has("FDSTORE=1")
            {
                let fd = fds.next().unwrap();
                if has("FDPOLL=0") || can_be_watched(&fd) {
                    assert!(self.store.insert(name.into(), fd).is_none());
                }
            }
        }
    }

    /// The daemon is stopped first, so that it does not replace its supervisor.
    fn kill_both(&mut self) {
        let Some(mut node) = self.node.take() else { return };
        signal(node.id(), libc::SIGSTOP);
        let script = "kill -KILL $(cat supervisor.pid)";
        Command::new("sh").args(["-c", script]).current_dir(&self.dir).status().unwrap();
        node.kill().unwrap();
        thread::spawn(move || node.wait());
    }
}

/// As in systemd's `service_add_fd_store`, which forgives only `EPERM`.
fn can_be_watched(fd: &OwnedFd) -> bool {
    let watcher = epoll::create(epoll::CreateFlags::CLOEXEC).unwrap();
    let added = epoll::add(watcher, fd, epoll::EventData::new_u64(0), epoll::EventFlags::empty());
    matches!(added, Ok(()) | Err(rustix::io::Errno::PERM))
}

/// The manager has a thread of its own, whose children inherit no file of the test's.
struct Service(mpsc::Sender<Order>);

type Order = Box<dyn FnOnce(&mut Manager) + Send>;

impl Service {
    fn new(farm: &Farm) -> Self {
        farm.run("baton dev kill . 0");
        let (dir, (orders, to_do)) = (farm.dir().to_owned(), mpsc::channel());
        let service = Self(orders);
        thread::spawn(move || {
            crate::farm::forget_descriptors();
            let socket = UnixDatagram::bind(dir.join("notify")).unwrap();
            let (store, node, is_ready) = Default::default();
            let mut manager = Manager { socket, store, dir, node, is_ready };
            to_do.into_iter().for_each(|order| order(&mut manager));
        });
        service.order(|_| {});
        service
    }

    fn order(&self, order: impl FnOnce(&mut Manager) + Send + 'static) -> bool {
        let (done, is_done) = mpsc::channel();
        let _ = self.0.send(Box::new(move |manager| {
            order(manager);
            let _ = done.send(());
        }));
        is_done.recv().is_ok()
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.order(|manager| {
            manager.listen();
            manager.store.clear();
            manager.kill_both();
        });
    }
}

/// Gives what a mapping and `sendfile` show of a file that another node has rewritten while both processes
/// were dead, once the node is back. It must not have had to kill anyone for that.
fn after_both_are_killed(survives_crashes: bool) -> (Option<u8>, Option<Vec<u8>>) {
    let farm = Farm::up();
    let service = Service::new(&farm);
    assert!(service.order(move |manager| manager.start(survives_crashes)));
    farm.run("printf old > mnt/1/texture");
    let file = File::open(farm.mount(0).join("texture")).unwrap();
    let (access, flags) = (rustix::mm::ProtFlags::READ, rustix::mm::MapFlags::SHARED);
    // SAFETY: the kernel picks the address. Only the kernel reads there.
    let address = unsafe { rustix::mm::mmap(std::ptr::null_mut(), 3, access, flags, &file, 0) };
    let address = address.unwrap();
    // SAFETY: the range is the mapping.
    unsafe { libc::madvise(address, 3, libc::MADV_DONTFORK) };
    let (memory, mut byte) = (File::open("/proc/self/mem").unwrap(), [0]);
    let mut load = || memory.read_exact_at(&mut byte, address as u64).ok().map(|()| byte[0]);
    assert_eq!(load(), Some(b'o'));

    assert!(service.order(Manager::kill_both));
    farm.run("printf 'new and more' 1<> mnt/1/texture");
    assert!(service.order(move |manager| manager.start(survives_crashes)));

    let (mut pipe, sink) = std::io::pipe().unwrap();
    let sent = rustix::fs::sendfile(sink, &file, Some(&mut 3), 100);
    let found = (load(), sent.ok().map(|_| std::io::read_to_string(&mut pipe).unwrap().into()));
    // SAFETY: nothing refers into the mapping.
    unsafe { rustix::mm::munmap(address, 3) }.unwrap();
    assert_eq!(fs::read(farm.mount(0).join("texture")).unwrap(), b"new and more");
    assert!(!farm.log(0).contains("killing a program"));
    found
}

#[test]
fn a_successor_purges_and_takes_over_a_mount_whose_two_processes_were_killed() {
    assert_eq!(after_both_are_killed(true), (Some(b'n'), Some(b" and more".into())));
}

#[test]
fn a_successor_purges_a_mount_that_was_not_to_survive_the_killing_of_both_processes() {
    assert_eq!(after_both_are_killed(false), (None, None));
}
