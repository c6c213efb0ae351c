# Waits with no bound, and failures that count as success

A reviewer of 0.3.0's design (a model) listed these. This is the state of each, by reading. A row says *mended* only if its code has changed.

## No bound of their own

| Where | State |
|---|---|
| `Stack::of_caller` | Stays. Only the starved caller's own request waits. |
| A read of `/proc` behind an `execve` | [Mended](../bugs/fencing-and-locks/f11-execve-could-hang-the-mount.md): helpers read, and nobody waits over 0.1 s. |
| `Gate::take` | Stays. Each error has refused one queued call, so the loop ends with the queue. |
| `outwait_tails`, and the census of readers | [Mended](../bugs/stalls/record-1-growth-waited-for-strangers.md) for sleepers in other files. A starved reader is still waited for, and is named. |
| `suspects` | Stays. It repeats for as long as `/proc` cannot be listed. With that made to fail for good, a rename waited five minutes, until its test was ended. |
| A freeze's `clear`, `outwait_rises`, `outwait_overshoot`, `turn`, `keep_padding_out`, `outwait_unclaimed_knocks`, `purge_cropped`, `purged`; `make_tellable`, `get_attr` and `refresh` | Stay. Each waits for other work on the same file, in the end for its readers. To go on would give zeros or old pages. They [show after 4 s](../bugs/commands/waits-were-invisible.md). |
| `await_set_back` | Ends within 15 s, with `outwait`. |
| `store_size` | Ends after 15 s, unless its thread only lacks a processor. |
| `OwnNotice::drain`, `exchange`, `steps_taken`, `unseen_steps_taken`, `landed` | They wait for other programs' threads, each of which is now [lent a processor](../bugs/restarts/reloads-6-a-move-waits-for-a-background-job.md). One that sleeps with a reply in hand is still waited for. |
| `at_rest`, `make_move`, `pass_every_lock`, `between_walks`, `follow` | Stay. They wait for the kernel's locks, and whoever waits for them gives up after 2 s. |
| `lookups_answered`, `followed` | Stay. Two cycles through them are mended: [one](../bugs/names/tally-1-renames-over-empty-directories-stalled.md), [two](../bugs/names/crossed-renames-hung.md). |
| `unbarred`, `pass_lock` | Stay. An eviction's bar ends with the names' lifetimes: see [absences](../decisions/speed/lasting-absences.md). |
| A barrier's `see_through` | Stays. It waits for the barrier before it, and for the verdict on a failed one. |
| `ask_to_refresh` | Stays for as long as the mount answers. The caller gets `EIO` after 75 s. |
| `push_to` | [Mended](../bugs/names/crossed-renames-hung.md): it could repeat for ever what was merely slow. It still lasts as long as the mount's work. |

## An error or a timeout became success

| Where | State |
|---|---|
| Failed looks in both censuses, and at callers with replies in hand | [Mended](../bugs/names/n1-x8-timers-stood-for-proof.md): the thread stays a suspect. |
| `is_renaming`, `is_changing_name` | Mended: a running thread is "cannot tell". A claim is still dropped after three such looks. |
| `working_directories` | Mended: after a failed scan, any directory may be one. This has no test, since a draft met the loop in `suspects`. |
| `mapped_files`, and `end_pages` for a dead mount | **Holds.** A list that cannot be read, or a search that is cut short, counts as no mapper. The first also goes for the search for a lost lock's mappers. |
| A push that fails, or that a mount is too late for | **Holds.** The change stands, so its call cannot fail. These are [K8 and P7c](../bugs/names/k8-p7c-refusing-and-waiting.md), as is `push_owner`. |
| `push_place`, `follow`, `check_walk` | **Holds** behind a kept lock: [K8](../bugs/caches/k8-dot-dot-is-the-old-parent.md#what-no-daemon-can-mend-a-lock-that-is-kept). |
| `follow_ancestors` | [Mended](../bugs/names/n11-a-former-ancestor-refused-a-rename.md): the shard decides. |
| A mover's turn | [Mended](../bugs/caches/k8-exchanges-and-stalemates.md#a-stalemate) for a slow rival. After 20 s a claimant still goes on. |
| `catch_up_for_pages`, `catch_up_holding_a_lock` | **Holds:** they go on after their limits. See [K3](../bugs/caches/k3-old-size-and-pages.md) and [X12](../bugs/caches/x12-position-after-a-lapse.md). |
| `publish` | Stays, and is logged. |
| `await_lease_holders` | Stays. Linux too goes on without a holder that is slow. |
| `check_copy` | **Holds** for a caller whose call `/proc` does not show. |
| `push_permissions` | [Mended](../bugs/security/x6-old-permissions-after-a-timeout.md): the check gets `EIO`. |
| `overcount`, `end_overcounts` | The second is [mended](../bugs/names/n1-x8-timers-stood-for-proof.md). The first **holds** after 15 s, where it was 1 s. |
| `outwait` | Mended for a writer that sleeps for memory. A second's sleep behind another range's held read still counts as its next call. |
| `lookups_landed` | Stays if no reply can take the name, or a caller is asleep. |
| 0.1 s in place of `pass_lock` | **Holds** on Linux 6.19 to an early 7.1, which take no lock there. |
| `outwait_unheld_truncation` | Mended: `EIO`. |
| `purge_last_page`, `raise_ahead_of_writer` | **Hold:** neither hears of a failure. See [zeros](../bugs/caches/zeros-for-a-preempted-reader.md#what-is-left). |
| `await_accounts_since` | **Holds** without a council. See [quotas](../bugs/snapshots/snapshots-3-quotas-are-judged-by-old-figures.md). |
| `repair`, after eight rounds | Stays. It does not note the repair as done, and a check follows. |
