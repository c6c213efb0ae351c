# The protocol rules that close known holes, and their tests

Each of these rules closes a hole that a draft of the design had, or would have had. The table moved here from [docs/testing.md](../../../docs/testing.md), and keeps its older words:
a *window* is a cache lease, a *trio* is a placement group, and a *seat* is a voter.

Test names are prefixes. Run one with `cargo test -p baton-CRATE NAME`, or with `-p baton` for the crate `baton`. A row with no rule is a second test of the rule above it.

| Rule | Crate | Test |
|---|---|---|
| Renewals are answered from a read-index taken after they arrived | sim | `a_deposed_council_leader_opens_no_window` |
| Outside its window a mount asks the shards, and the kernel keeps nothing | sim | `outside_its_window_a_mount_asks_the_shards` |
| Pages and sizes reach the kernel only while notices wait for its node | baton | `a_node_that_reaches_the_shards_but_not_the_council` |
| | council | `a_notice_waits_for_a_node_in_maintenance` |
| Only silence, or its own node, ends a session, never one peer's word | sim | `a_mount_that_recalls_cannot_reach_loses_its_read_tokens` |
| Notices are entries in the council's log | sim | `a_notice_outlives_the_council_leader` |
| A mount voids tokens before it uses a new window, and acknowledges after purging | sim | `a_mount_that_recalls_cannot_reach_loses_its_read_tokens` |
| | council | `a_mount_that_never_acknowledges_delays_a_notice` |
| A joining session is given the current terms | sim | `a_mount_that_joins_after_an_election` |
| Requests carry the expiry number, and a shard logs those fences first | sim | `a_request_that_knows_of_an_expiry_is_ordered` |
| A leader that has not logged an expiry fences before its next entry | sim | `a_late_first_write_is_refused`, `a_first_write_that_waits` |
| A fence fails writing and locking handles for good | sim | `a_fence_fails_writers_and_lockers`, `a_stalled_holder` |
| An abandoned request is cancelled by later ones | sim | `an_abandoned_write_cannot_land_after_the_unlock` |
| A recall kills a grant in flight | sim | `a_recall_kills_a_grant` |
| Recall first, propose afterwards, grant nothing meanwhile | sim | `nothing_changes_and_nothing_is_granted` |
| Pages read without a token are purged before the kernel hears of a newer version | baton | `overwritten_pages_are_never_read_again` |
| Rename and unlink never recall a write token | sim | `stat_rename_and_unlink_never_wait_for_a_dead_writer` |
| A holder that renews but makes no progress loses that token alone | sim | `a_holder_that_renews_but_cannot_flush` |
| A leader that many mounts cannot reach hands over | sim | `a_leader_that_many_mounts_cannot_reach` |
| A new leader waits out the old one's tokens | sim | `a_new_leader_changes_nothing` |
| It does not wait for what was withheld from the one straggler | sim | `succession::` |
| A lock that is passed on early reaches its heir whatever becomes of the unlock | sim | `handoffs::` |
| An overlapped create is committed before `open` returns | baton | `overlapping_creates_have_one_winner` |
| Seeing a name come or go recalls the link count that its sender kept | sim | `link_counts::` |
| A transaction recalls before it prepares | sim | `nobody_sees_a_rename_across_shards_half_done` |
| An open, unlinked file is a logged orphan | sim | `an_unlinked_file_lives_as_long_as_it_is_open` |
| The council makes a trio when none is healthy | council | `a_writer_gets_a_trio_without_the_nodes` |
| Each attempt has a fresh chunk name, and three acknowledgements of one epoch | store | `acknowledgements_of_different_epochs_do_not_count` |
| Repair lists chunks only from a sealed and complete member | store | `a_seal_outlasts_a_power_cut`, `incomplete_members_do_not_complete` |
| A disk's stamp is synced, and then reported | council | `a_copy_taken_before_the_last_start`, `a_power_cut_at_any_write_of_a_start` |
| Seats with intact disks elect a leader unaided | council | `after_a_power_cut_of_all_the_cluster_returns_unaided` |
| Each voter has a rack of its own, where the racks allow it | council | `no_rack_has_two_voters_of_a_group_where_there_are_five_racks_or_more` |
| At most two voters share a rack | sim | `a_whole_rack_is_lost_and_then_another` |
