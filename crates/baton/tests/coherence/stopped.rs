//! A daemon that is stopped in mid-reply while its programs run on. They may wait, and no more.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    thread,
    time::Duration,
};

use crate::{
    Mapping, Progress,
    common::{Cluster, signals::signal},
    while_checking,
};

const STOPS: u64 = 4;
/// How long programs keep at the stopped daemon's kernel after the change has returned.
const LINGER: Duration = Duration::from_millis(300);

#[test]
fn a_stopped_daemons_kernel_serves_nothing_old() {
    let cluster = Cluster::up();
    for round in 0..STOPS {
        let node = round as usize;
        let [here, there] = [node, 4].map(|node| cluster.mount(node).join(round.to_string()));
        fs::create_dir(&there).unwrap();
        for name in ["read", "mapped", "grown", "removed"] {
            fs::write(there.join(name), 0_u64.to_le_bytes()).unwrap();
        }
        let [file, mapped] = ["read", "mapped"].map(|name| File::open(here.join(name)).unwrap());
        let mapping = Mapping::new(&mapped, 8);
        let [written, grown, created, removed, remapped] = [0; 5].map(Progress::at);
        let exists = |name| u64::from(here.join(name).try_exists().unwrap());
        let read = || {
            let mut word = [0; 8];
            file.read_exact_at(&mut word, 0).unwrap();
            u64::from_le_bytes(word)
        };
        let checks: [&(dyn Fn() + Sync); 5] = [
            &|| written.check("read", read),
            &|| grown.check("stat", || fs::metadata(here.join("grown")).unwrap().len() - 8),
            &|| created.check("a new name", || exists("created")),
            &|| removed.check("a removed name", || 1 - exists("removed")),
            &|| remapped.check("the mapping", || mapping.first_word()),
        ];
        while_checking(&checks, || {
            thread::sleep(Duration::from_millis(100 + round * 130));
            signal(cluster.pid(node), libc::SIGSTOP);
            let open = |name| File::options().write(true).open(there.join(name)).unwrap();
            let overwrite = |name| open(name).write_all_at(&1_u64.to_le_bytes(), 0).unwrap();
            written.step(1, || overwrite("read"));
            grown.step(1, || open("grown").set_len(9).unwrap());
            created.step(1, || fs::write(there.join("created"), "").unwrap());
            removed.step(1, || fs::remove_file(there.join("removed")).unwrap());
            remapped.step(1, || overwrite("mapped"));
            thread::sleep(LINGER);
            signal(cluster.pid(node), libc::SIGCONT);
        });
    }
}
