//! Orders of events in which the kernel's size and pages could go wrong.

use super::*;

const START: Tick = Tick(0);

fn version(version: u64, size: u64) -> Attr {
    Attr { version, content_version: version, size, ..blank(Ino(7), Kind::File) }
}

fn open_with_pages(attr: Attr) -> Inode {
    let mut inode = Inode { readers: 1, ..Inode::new(attr) };
    inode.read_pages();
    inode
}

#[test]
fn unchanged_content_keeps_its_pages() {
    let inode = open_with_pages(version(1, 10));
    let after_chmod = Attr { version: 2, mode: 0o600, ..version(1, 10) };
    assert!(inode.admits(&after_chmod, START, Need::Size));
    assert!(!inode.admits(&version(2, 10), START, Need::Reply));
}

#[test]
fn a_closed_file_remembers_that_its_pages_are_old() {
    let mut inode = Inode { readers: 0, ..open_with_pages(version(1, 10)) };
    assert!(inode.admits(&version(2, 10), START, Need::Size));
    inode.tell(&version(2, 10), START);
    inode.read_pages();
    assert!(inode.has_pages_older_than(&version(2, 10)));
}

#[test]
fn a_new_size_is_unsure_until_the_kernel_shows_it() {
    let mut inode = Inode { readers: 1, ..Inode::new(version(1, 10)) };
    inode.tell(&version(2, 20), START);
    assert!(!inode.admits(&version(2, 20), START, Need::Size));
    inode.confirm_size(inode.size_check(), 10);
    assert!(!inode.reaches(20));
    inode.confirm_size(inode.size_check(), 20);
    assert!(inode.admits(&version(2, 20), START, Need::Size));
}

#[test]
fn a_size_told_during_the_check_spoils_it() {
    let mut inode = Inode::new(version(1, 10));
    inode.tell(&version(2, 20), START);
    let check = inode.size_check();
    inode.tell(&version(3, 30), START);
    inode.confirm_size(check, 20);
    assert!(!inode.reaches(20));
}

#[test]
fn a_short_read_overrules_growth_that_is_waiting_for_its_purge() {
    let mut inode = open_with_pages(version(1, 10));
    inode.expect(&version(2, 50));
    assert!(inode.may_reach_past(10));
    inode.cut(&version(3, 10), START.next());
    assert!(!inode.may_reach_past(10));
    assert!(inode.supersedes(&version(2, 50), START));
}

#[test]
fn attributes_fetched_during_our_own_write_do_not_shrink_the_file() {
    let mut inode = Inode::new(version(1, 10));
    inode.wrote(10..40, 1, START.next());
    inode.tell(&version(1, 10), START);
    assert_eq!(inode.told().size, 40);
}

#[test]
fn a_write_counts_towards_the_kernels_size_only_once_its_thread_is_heard_from() {
    let mut inode = Inode { readers: 1, ..Inode::new(version(1, 10)) };
    let now = START.next();
    inode.wrote(10..20, 1, now);
    inode.heard_from(2);
    // Another node's append of the same length may be what a reader has to see.
    assert!(!inode.admits(&version(2, 20), now, Need::Size));
    inode.heard_from(1);
    assert!(inode.admits(&version(2, 20), now, Need::Size));
}

#[test]
fn a_smaller_size_is_not_sure_while_a_writer_has_yet_to_wake() {
    let mut inode = Inode::new(version(1, 10));
    inode.wrote(10..40, 1, START.next());
    inode.cut(&version(3, 0), START.next().next());
    let early = inode.size_check();
    inode.landed(inode.awaited(0).unwrap());
    inode.confirm_size(early, 0);
    assert!(inode.may_reach_past(0));
    inode.confirm_size(inode.size_check(), 0);
    assert!(!inode.may_reach_past(0));
}

#[test]
fn the_size_does_not_rise_over_bytes_that_a_knock_has_yet_to_clear() {
    let mut inode = open_with_pages(version(1, 10));
    inode.begin_knock();
    assert_eq!(inode.size_for_knock(), 10);
    inode.tell(&version(2, 20), START);
    assert!(inode.size_for_knock() == 10 && !inode.may_grow_to(20));
    inode.end_knock();
    assert_eq!(inode.size_for_knock(), 20);
}

#[test]
fn our_own_truncation_leaves_the_old_size_possible() {
    let mut inode = Inode::new(version(1, 10));
    inode.cut(&version(2, 0), START.next());
    assert!(inode.may_reach_past(0));
}
