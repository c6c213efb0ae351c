# M7: any traffic slowed a rebuild without limit

**How it showed.** The half hour of faults failed twice on a busy machine, because a rebuild had not ended after 120 s.

**Cause.** Where programs use a store, it copies one burst of 1 MiB at a time, and then rests for up to 5.7 times as long as the
burst took. The busier the machine, the longer both are, and nothing bounded the rate from below.

**Fix.** Each target is entitled to 32 MiB/s, in which a small chunk counts as 64 KiB (`store/src/pace.rs`). While it is behind that,
by up to two seconds, it neither rests nor limits its bursts. An operator's cap still comes first.

Over a link that cannot give that rate, a target then had 32 MiB on order, and gave each chunk 5 s. It ordered the late ones again, and threw them away when they came: in the simulator,
16 MiB had not been copied at 5 Mbit/s after five minutes. Now that time counts [from the link's last movement](../stalls/w2-a-slow-link-gives-eio.md).

**Tests.** `a_rebuild_keeps_its_least_rate_on_busy_disks_that_programs_are_using`, and `healing::a_rebuild_over_a_slow_link_ends`.

**Cost.** On disks or links that cannot give 32 MiB/s beside their other work, a rebuild no longer gives way to programs at all.
`baton rebuild-cap` is the remedy. We did not measure what that does to their latency.
