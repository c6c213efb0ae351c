# What the fixes after 0.3.0 cost

0.3.0 (1dc90ba7) and the commit "Keep a node's snapshots directory from answering wrongly" took turns on one quiet virtual machine of 32 cores, three times each.
Each run had a new cluster of eight nodes, and the [benchmarks'](../../docs/benchmarks.md) outside load generator ran the rows in this order. No run had a wrong answer or an error.

| | 0.3.0 | With the fixes |
|---|---|---|
| `shot` flat out, tasks a second | 73; 83; 109 | 89; 83; 107 |
| paced `shot`, median, ms | 72; 59; 64 | 67; 70; 70 |
| paced `shot`, p99, ms | 216; 87; 93 | 102; 100; 112 |
| appends a second | 3,316; 3,255; 3,193 | 3,121; 3,054; 3,039 |
| writing large files, MB/s | 367; 361; 523 | 222; 363; 504 |
| reading them, MB/s | 1,107; 1,452; 2,875 | 2,504; 1,955; 2,598 |

**The main job's medians are within 0.3.0's spread. Appends are about 6% slower,** in every pair. Which fix costs that was not traced. An earlier comparison, with about half of the fixes, gave 3,136 to 3,264 against 2,915 to 3,103.

These loads run as root, with no quota, and remove no directory. So they do not show these costs, which each bug's file describes:

- An `rmdir` of a directory that other mounts have cached took 21 ms instead of 5, on a busy machine ([names-2](../bugs/names/names-2-getcwd-in-a-removed-directory.md)).
- Near a quota, or after a second's rest under one, a write that grows a file is a commit ([user-2](../bugs/space-and-shortages/user-2-accepted-writes-are-refused-for-room.md)).
- Samba reads past the page cache, with one more query each time ([connectors-2](../bugs/fencing-and-locks/connectors-2-samba-and-locked-ranges.md)).
- Every read on a node asks the daemon while a lost lock is open there ([holders-1](../bugs/fencing-and-locks/holders-1-a-false-end-under-a-lost-lock.md)).

## With the fixes for locks, disks and the departures

The same method, at "Take the second gate out". No run had an error or a wrong answer.

| | 0.3.0 | With the fixes |
|---|---|---|
| `shot`, flat out, tasks a second | 72, 81, 127 | 117, 81, 79 |
| `shot`, paced, median ms | 72, 56, 62 | 68, 63, 66 |
| `shot`, paced, p99 ms | 262, 93, 93 | 112, 98, 95 |
| `append`, a second | 3,100, 3,424, 3,174 | 2,257, 2,306, 2,210 |
| `stream`, MB/s written | 353, 366, 370 | 390, 365, 360 |
| `stream`, MB/s read | 1,175, 2,478, 2,323 | 1,678, 2,466, 1,764 |

Appends are 29% slower. The likely cause is that each now settles while another node appends (X12); that was not timed alone. The rest is within the noise, which is wide.

## With the fixes for errors and waits

The same method, at "Record what came of the leads on the operator's tools". No run had an error or a wrong answer.

| | 0.3.0 | With the fixes |
|---|---|---|
| `shot`, flat out, tasks a second | 127, 133, 148 | 137, 145, 145 |
| `shot`, paced, median ms | 68, 70, 62 | 70, 77, 83 |
| `shot`, paced, p99 ms | 241, 123, 98 | 125, 114, 127 |
| `append`, a second | 3,035, 3,052, 3,202 | 2,085, 2,089, 2,013 |
| `stream`, MB/s written | 1,015, 891, 819 | 914, 883, 892 |
| `stream`, MB/s read | 1,216, 3,248, 3,550 | 2,564, 3,612, 3,698 |

Appends are 32% slower. A paced task's median is 12% longer, though the ranges touch. The end of [lasting absences](../decisions/speed/lasting-absences.md) could explain that; it was not timed alone. The rest is within the noise.

## With the last fixes

The same method, four times each, at "Group the changelog's fixes by subject". No run had an error or a wrong answer. In half of the runs the machine's processors waited over a minute in all for the host's.

| | 0.3.0 | With the fixes |
|---|---|---|
| `shot`, flat out, tasks a second | 107, 133, 103, 94 | 79, 72, 57, 101 |
| `shot`, paced, median ms | 68, 58, 74, 58 | 70, 77, 79, 64 |
| `shot`, paced, p99 ms | 245, 85, 116, 85 | 100, 212, 116, 87 |
| `append`, a second | 3,235, 3,379, 2,533, 3,530 | 2,156, 693, 2,046, 2,404 |
| `stream`, MB/s over the whole run | 278, 324, 281, 320 | 303, 270, 438, 476 |

Flat out looked 28% slower, which no earlier comparison had shown. So that row was run alone, eight times each for 25 s, two commits later: 112, 95, 105, 131, 130, 126, 99 and 136 for 0.3.0, against 153, 115, 145, 123, 139, 148, 117 and 121.
The two results disagree, and neither shows a cost. Appends are 36% slower. The paced median has now been 12 to 16% longer twice.
