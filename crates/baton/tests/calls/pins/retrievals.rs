//! The look at the page cache that keeps a page which has yet to be read from passing for stores.

use std::{
    fs::File,
    num::NonZero,
    os::{fd::AsFd, unix::fs::OpenOptionsExt},
    path::Path,
    time::Duration,
};

use baton_fuse_sys::witness::PageCache;
use rustix::fs::{Advice, fadvise};

use super::PAGE;
use crate::{Cluster, common::signals::signal, within};

fn path_of(path: &Path) -> File {
    File::options().read(true).custom_flags(libc::O_PATH).open(path).unwrap()
}

/// Each further page gives the file's tree of pages another level.
#[test]
fn a_page_counts_as_read_only_between_its_reads_answer_and_its_eviction() {
    const PAGES: [u64; 5] = [0, 5, 64 + 7, 64 * 64 + 9, (1 << 24) + 11];
    let (cluster, cache) = (Cluster::up(), PageCache::load().unwrap());
    let (daemon, path) = (cluster.pid(1), cluster.mount(1).join("sparse"));
    File::create(cluster.mount(2).join("sparse")).unwrap().set_len(1 << 37).unwrap();
    let (file, name) = (File::open(&path).unwrap(), path_of(&path));
    let has_read = |page: u64| cache.has_read(name.as_fd(), page * PAGE as u64).unwrap();
    let advise = |page: u64, advice| {
        fadvise(&file, page * PAGE as u64, NonZero::new(PAGE as u64), advice).unwrap()
    };
    // A node that is late with a renewal loses its pages.
    let await_state = |page, advice, is_read| {
        within(Duration::from_secs(60), || {
            advise(page, advice);
            (has_read(page) == is_read).then_some(())
        })
    };
    for page in PAGES {
        signal(daemon, libc::SIGSTOP);
        advise(page, Advice::WillNeed);
        let was_read_early = has_read(page);
        signal(daemon, libc::SIGCONT);
        assert!(!was_read_early, "page {page}");
        await_state(page, Advice::WillNeed, true);
        // Those further on have the same slots, in nodes that the tree lacks.
        for other in [page + 1, page + 64, page + (1 << 30)] {
            assert!(!has_read(other), "page {other}");
        }
    }
    PAGES.into_iter().for_each(|page| await_state(page, Advice::DontNeed, false));
}
