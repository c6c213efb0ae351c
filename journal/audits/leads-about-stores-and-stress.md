# Leads about stores, stress and rebuilds

Outside testers of those three (models) left these from 0.3.0. The runs were made once each, with a debugging build on a badly overloaded machine, so their times say little.

## Run on a cluster

| Lead | Result |
|---|---|
| A pause at the end of a drain removes the node early | True. Paused with no trios and 24 MB still stored, it was removed within 5 s. That is what the runbook says of a silent node, and its trios' new members were complete. `fsck` was clean, and all 200 files were right. |
| A reader gives a mend 2 s, but the mend obeys `rebuild-cap` | Six files of 4 MiB had another bad block on each of their three holders. At the lowest cap, all were read right, in up to 4.1 s, against 0.3 s with none. A longer queue of mends may still give `EIO`. |
| Crashes while deleted chunks' places are reused | All five storage nodes were killed five times, under 344 saves of 1 MiB of which three in four were deleted. The other 86 were right, and `fsck` was clean. Four calls gave `EIO` in the outages. A kill is no power cut: only the simulator has those. |
| 16,384 range locks take minutes | Still so: 6,589 took 60 s. They are [one record](../bugs/fencing-and-locks/stress-1-lock-waiters-jam-their-shard.md). |
| `baton cp -r` of a very deep tree is slow | Still so: 2,000 levels were not done in 90 s. The cause was not sought. |

## Met by other fixes

| Lead | Where |
|---|---|
| A last copy waits though a node in maintenance has room | [stores-1](../bugs/fencing-and-locks/stores-1-maintenance-blocked-saves.md), whose test has repairs too |
| The spare trios run out | [stores-2](../bugs/storage/stores-2-a-slow-disk-alone-in-its-rack.md) |
| A full disk that restarts without a segment stays short | By reading, it is in doubt as in [stores-3](../bugs/space-and-shortages/stores-3-rot-on-a-full-disk.md), and its trios move |
| `list_named` raises a floor over a waiting write | By reading, [stores-6](../bugs/storage/stores-6-a-drain-condemns-a-waiting-append.md) covers any floor |
| Locks, holes and longer names grow a full cluster | [rebuild-2](../bugs/space-and-shortages/rebuild-2-renames-stop-a-full-cluster.md) |
| Unlocks that split a range pass the limit | [stress-1](../bugs/fencing-and-locks/stress-1-lock-waiters-jam-their-shard.md) |
| A look at a reader fails for want of a descriptor | [stress-3](../bugs/space-and-shortages/stress-3-a-mount-with-no-descriptors.md). The tester saw no zeros in 2,700 rounds. |
| Shards cannot elect on slow disks | [rebuild-1](../bugs/storage/rebuild-1-slow-disks-ended-the-council.md): `leaders_are_elected_though_every_disk_is_slow` |
| Following `status` ends the mount of a node whose disk has failed | [rebuild-3](../bugs/restarts/rebuild-3-a-reload-on-a-failed-disk.md) |
| A second death during a rebuild | The simulator's `a_second_death_mid_rebuild_loses_nothing_*` |
| A rebuild never yields on a slow disk | True, and [meant](../bugs/caches/m7-any-traffic-slows-a-rebuild.md) |

## Not tried

20,000 files open with `O_APPEND` at a lapse, slow reads of the metadata, a storm of over 18 mounts, very large directories, and the speed of `baton rm -r` in one directory.

## The simulator's random runs

Its *strains* have uneven racks, up to two nodes in maintenance, and slow disks. `some_strains_pass` runs sixteen, and `baton-sim soak --from 37000000000` any number.
