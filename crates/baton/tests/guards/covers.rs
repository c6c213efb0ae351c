//! A daemon keeps out of another file system that is mounted inside the tree.

use crate::common::Cluster;

#[test]
fn a_file_system_on_a_directory_that_was_polled_can_be_unmounted() {
    let complaint = Cluster::up().sh(r#"export LC_ALL=C
        scratch=mnt/1/job/scratch; mkdir -p $scratch; touch $scratch/README; sleep 6
        for number in {1..6}; do test -e $scratch/README -a ! -e $scratch/ready.$number; sleep .5; done
        mount -t tmpfs scratch $scratch; touch mnt/0/job/scratch/note{1..3}
        # This allows for a renewal, and ends as soon as one has opened the other file system.
        device=$(stat -c %d $scratch)
        for _ in {1..24}; do
            sleep .5; devices=$(stat -Lc ' %d ' /proc/$(<pid/node-1.pid)/fd/* 2>/dev/null || true)
            [[ $devices != *" $device "* ]] || break
        done
        umount $scratch 2>&1 || umount --lazy $scratch"#);
    assert!(complaint.is_empty(), "an unused file system cannot be unmounted: {complaint}");
}
