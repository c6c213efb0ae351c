# Two recorders drew the same versions, and the checker blamed the file system

**How it showed.** `faults::four_of_five_disks_are_lost_two_at_a_time` failed once in CI. Of the 21 records in the log of large appends, 4, 11 and 18 were "torn, repeated or never sent".
The histories were not kept. The message still named two appends: node 1's of 1052199993850 at 7.4 s, and node 3's of 12342455349279 at 33.8 s.

**Wrong guess.** That node 3, which had just been wiped, had read torn records through its read-ahead or caches. But the checker named an append only for a record that it had decoded whole. So these were repeats, and every node had read the same.

**Cause.** A record's bytes follow from its version, and `fresh_version` took that from `fastrand`, which seeds each thread on first use with a hash of the monotonic clock and the thread's number.
The program of large appends is thread 58 in every recorder, and first draws when all five wake at one multiple of 8 s. Nodes 1 and 3 read the same nanosecond, so in each round they appended the same bytes. The file rightly held both.

**Proof.** A real double append would have given the same message, so we searched for the seed, over multiples of 8 s and the first half millisecond after each. In a local trial that method recovered the recorders' seeds and predicted their later records.
For CI's numbers it found 22,960.000106745 s. That gives the seed 343891283032940334, whose first draw is node 1's record **and whose fifth is node 3's**. The second match has a chance of about 2⁻⁴².
The count fits too. There were five rounds, and if each pair of wiped nodes missed one, 21 records remain. Nodes 1 and 3 then both appended in three rounds, which hold records 0 to 4, 8 to 12 and 16 to 20.

The first searches failed because they assumed that the machine had been up for under an hour.

**How often.** Five threads that slept until one instant, on eight cores of an EPYC, read the same nanosecond in 14 of 10,000 rounds. Every trial of `baton check` ran that risk once.

**Fix.** Each process walks through all 2⁴⁴ versions with an odd stride, from a start that comes from the kernel's randomness. It never repeats itself, and two processes that draw `n` each overlap with a chance of `n` in 2⁴³.
No checker's rule has changed. The evidence now says which of the three it is, and names the first parts of a torn record: `torn (80 bytes, 0..16 of 7, 16..40 zeros, 40..56 of 9, 56..80 of 9 out of place)`.

| Option | Why not |
|---|---|
| Seed each thread from the kernel | Independent draws collide with the square of their number: 3% for a million in one log. |
| Draw from the trial's seed | A node's probes and restarted recorders would repeat its versions. |
| Put the node's number into the version | It leaves few bits at 1,000 nodes, and a node has several recorders. |
| Let the checker accept a record as often as it was sent | One copy could then stand in for the other, and order could not be judged. |

Our other uses of `fastrand` without a seed name files, mark a mirror, choose a default seed or vary pauses. None of them follows a wake-up that processes share.

**Test.** `content::tests::threads_that_are_seeded_alike_draw_different_versions`, in `baton-check`, gives two threads that seed. It failed before.
