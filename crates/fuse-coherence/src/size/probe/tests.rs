//! The door's threads must not wait for each other.

use std::{
    io::Read,
    pin::pin,
    sync::RwLock,
    thread,
    time::{Duration, Instant},
};

use baton_fuse_proto::abi;
use baton_fuse_sys::init;
use baton_wire::Errno;
use futures::FutureExt;
use rustix::{
    event::{PollFd, PollFlags, poll},
    mount::{
        FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_string, fsmount,
        fsopen,
    },
};
use zerocopy::{FromBytes, IntoBytes};

use super::*;

/// Only a thread that is stuck takes this long.
const PATIENT: Duration = Duration::from_secs(60);

/// A door that is held open already, with this directory as the mount's root.
fn door_in(root: OwnedFd) -> Door {
    let device = Arc::new(Device::new(File::open("/dev/null").unwrap().into()));
    let door = Door::numbered(1, Path::new("/"), device);
    let held = Held { door: root.try_clone().unwrap(), root, anchor: None, is_copy: false };
    lock(&door.way).held = Some(Arc::new(held));
    door
}

fn finish<T>(job: impl Future<Output = T>) -> T {
    let (mut job, give_up) = (pin!(job), Instant::now() + PATIENT);
    loop {
        if let Some(outcome) = job.as_mut().now_or_never() {
            return outcome;
        }
        assert!(Instant::now() < give_up, "the job is stuck");
        thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn a_peek_and_a_pass_through_the_queue_end_while_every_thread_for_knocks_is_stuck() {
    let dir = tempfile::tempdir().unwrap();
    let door = door_in(File::open(&dir).unwrap().into());
    let read = Arc::new(RwLock::new(()));
    let _unanswered = read.write();
    for read in vec![read.clone(); 1000] {
        drop(door.threads.run(move |_| drop(read.read())));
    }
    finish(door.peek(Ino(2)));
    finish(door.pass_queue());
}

/// A FUSE mount that is attached nowhere, and whose requests the test answers. It takes root.
struct Puppet {
    requests: File,
    replies: Device,
    root: OwnedFd,
}

impl Puppet {
    fn mount() -> Self {
        let requests = File::options().read(true).write(true).open("/dev/fuse").unwrap();
        let context = fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC).unwrap();
        let fd = requests.as_raw_fd().to_string();
        let options = [("fd", &*fd), ("rootmode", "40000"), ("user_id", "0"), ("group_id", "0")];
        for (key, value) in options {
            fsconfig_set_string(&context, key, value).unwrap();
        }
        fsconfig_create(&context).unwrap();
        let root =
            fsmount(context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty()).unwrap();
        let replies = Device::new(requests.try_clone().unwrap().into());
        let puppet = Self { requests, replies, root };
        let (header, body) = puppet.next();
        let (agreed, _) =
            init::negotiate(&FromBytes::read_from_prefix(&body).unwrap().0, 0).unwrap();
        // With these the kernel would ask for permissions first.
        let flags = agreed.flags & !(abi::feature::POSIX_ACL as u32);
        puppet.replies.reply(header.unique, abi::InitOut { flags, ..agreed }.as_bytes());
        puppet
    }

    fn next(&self) -> (abi::InHeader, Vec<u8>) {
        let (mut watched, limit) =
            ([PollFd::new(&self.requests, PollFlags::IN)], PATIENT.try_into());
        let ready = rustix::io::retry_on_intr(|| poll(&mut watched, limit.as_ref().ok()));
        assert_eq!(ready, Ok(1), "no request has come");
        let mut buffer = vec![0; 2 * init::MAX_WRITE];
        let len = (&self.requests).read(&mut buffer).unwrap();
        let (header, body) = abi::InHeader::read_from_prefix(&buffer[..len]).unwrap();
        (header, body.to_vec())
    }

    fn next_lookup(&self) -> (u64, Name) {
        loop {
            let (header, mut body) = self.next();
            if header.opcode == abi::opcode::LOOKUP {
                body.pop();
                return (header.unique, Name(body.into()));
            }
            // A security module may ask for a label.
            self.replies.fail(header.unique, Errno(libc::ENOSYS));
        }
    }
}

/// A probe that waited would be taken for one that cannot get the directory's lock.
#[test]
fn a_probe_of_a_directorys_lock_does_not_wait_for_another_that_is_unanswered() {
    let (puppet, dir) = (Puppet::mount(), Node::from(Ino::ROOT));
    let door = door_in(puppet.root.try_clone().unwrap());
    let begin = || (door.share_lock(dir, PathBuf::new(), Arc::default()), puppet.next_lookup());
    for (probe, (unique, name)) in [begin(), begin()] {
        assert!(door.is_trying(dir, &name));
        puppet.replies.fail(unique, Errno::EXIST);
        assert!(finish(probe));
    }
}

#[test]
fn a_peek_that_is_given_up_before_its_turn_sends_no_request() {
    let puppet = Puppet::mount();
    let mut door = door_in(puppet.root.try_clone().unwrap());
    let device = Arc::new(Device::new(File::open("/dev/null").unwrap().into()));
    door.peekers = Pool::at_most(1, "test", device);
    let (turn, wait) = std::sync::mpsc::channel::<()>();
    drop(door.peekers.run(move |_| wait.recv()));
    drop(door.peek(Ino(2)));
    let _wanted = door.peek(Ino(3));
    drop(turn);
    assert_eq!(Door::file_named(&puppet.next_lookup().1), Some(Ino(3)));
}
