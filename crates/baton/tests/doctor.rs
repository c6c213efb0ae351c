//! `baton doctor`. `packaging/tests` runs it on a whole machine, where all that it needs works.

mod common;

use common::{Cluster, REFUSED};

#[test]
fn the_doctor_names_what_would_keep_a_node_from_working() {
    Cluster::empty().sh(&format!(
        "{REFUSED}
         mkdir memory lent; chown nobody lent
         unshare --mount bash -c 'mount -t tmpfs none memory; ! baton doctor --data-dir memory/baton' >said
         grep 'FAILS    the data directory: .* in memory' said
         grep 'ok       FUSE' said
         grep 'ok       fanotify' said
         refused 'could replace the data directory' baton doctor --data-dir lent/baton
         refused 'root on the host: this process is not root' \\
           setpriv --reuid 6001 --regid 6001 --clear-groups /proc/self/fd/9 doctor 9<$(which baton)
         refused 'FAILS    FUSE: cannot open /dev/fuse' \\
           unshare --mount bash -c 'mount -t tmpfs none /dev; baton doctor --data-dir .'
         [ -z \"$(ls -A lent)\" ]"
    ));
}
