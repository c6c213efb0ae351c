//! A script is busy only for the moment in which it is started.

use crate::Cluster;

/// On a local disk, about one copy in sixty is refused.
#[test]
fn a_script_that_other_nodes_keep_starting_can_nearly_always_be_copied_over() {
    let complaints = Cluster::up().sh(r#"export LC_ALL=C
        printf '#!/bin/sh\n' >new; install new mnt/0/wrapper; trap 'touch stop; wait' EXIT
        for node in 1 2 3 4; do
            until [ -e stop ]; do mnt/$node/wrapper 2>/dev/null || true; sleep .01; done &
        done
        for _ in {1..60}; do sleep .05; cp new mnt/0/wrapper 2>&1 || true; done"#);
    assert!(complaints.lines().all(|it| it.ends_with("Text file busy")), "{complaints}");
    let count = complaints.lines().count();
    assert!(count <= 6, "{count} of 60 copies were refused");
}
