# relay-1: with nodes parked, one cut link gives readers `EIO` (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Two of seven nodes were parked, and a reader's link to a running store was cut. Files whose only running copy was there gave `EIO` after 31 s. Another node read them all.

**Cause,** by reading. `chunks/src/fetch.rs` calls stores only directly.

**Fix to try.** When a holder that is not silent goes unheard, ask through another storage node.

**Test,** which is expected to fail: `cut_links::a_file_is_read_though_the_link_to_its_last_running_store_is_cut`, in the simulator.
