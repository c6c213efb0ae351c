# Where the manual disagreed with itself, or had grown weaker

An outside audit of 0.3.0 (by a model) found 26 places where two pages disagreed, and 36 promises that had got weaker since 0.1.0.
The rule is that the product must meet the stronger page, unless a real attempt has failed.

## The disagreements

| Outcome | Subjects |
|---|---|
| The product now meets the stronger page | [`umount` of a transient node](../bugs/restarts/a-transient-node-could-not-be-unmounted.md); `baton du` for any user, as it already did; deleting in a full cluster, apart from what a snapshot has |
| The stronger promise stands, and its breach is a known issue that the pages now admit | "no known bug loses data"; old answers, and errors, on a node that is out of touch; appends of any size; calls that end by themselves; `ESTALE` after one race; a blackout's losses; exceptions that were on no list; zeros; bounded memory; 400 nodes |
| The page now names an exception that 0.3.0 already had. No attempt was made to remove it | `EXDEV` at a quota's edge, and `ELOOP`; `ls -l` after another node's truncation; snapshots' open files at a reload; `carry-on` |
| One page was simply wrong | `ptrace`; the need for eBPF; which descriptors a fence fails; when space returns; the number of sockets; the longest waits; "every promise was kept"; which build the README's figures are of |
| Both were true | A mapping follows a commit within a quarter of a second, and a buffered write within two seconds. In 12 tries on a loaded machine, the longest were 0.25 s after a third node saw the size, and 0.77 s. |

## The weakenings

| Outcome | Subjects |
|---|---|
| Mended | `EIO` after a full cluster is emptied; `SIGTERM` in a reload; a direct read lost at a change of leader; walks that wait a minute |
| Mended in part, or tried and removed; each is a known issue or a departure | the departures that were called permanent; going on with four voters; `SIGBUS` and `EPERM` out of touch; the write lease; `getcwd`; K24; an append's `ESTALE`; the wait after a pause; slow moves; [a read that waits at the gate in a crash](../bugs/restarts/a-crash-failed-reads-at-the-gate.md); F16; K15; [`sync_file_range` reporting a lost store](../bugs/fencing-and-locks/f14-a-failed-close-keeps-a-lock.md#reporting-to-sync_file_range-again); [stores at a restart that outlasts the lease](../bugs/restarts/stores-at-a-long-restart.md) |
| They have proofs | a wrong `--lost`; short reads; unread rot |
| The price of mending a loss or a wrong answer | root, `fanotify` and eBPF; the waits for a file's mapper; bystanders before Linux 6.10 |
| They come with a feature or default that users of 0.3.0 may rely on | snapshots' space, `ENOSPC` and old modes; quotas' `EXDEV`; a catch-up `import`; the size of the disk cache; cached attributes; transient tokens; users' commands |
| Not tried | formats 3 and 4; K17's `EIO` |
| Speed and memory, which were left alone | three figures |

## Tests that had been loosened

- The stat beside renames now runs in both forms, staggered and in step. Both pass.
- `scripts/test-upgrade` once said that a release had changed disks that it refused. It now waits until no process has them open, and names the files. The cause is still a guess: a stand-in that had yet to exit.
- Its `import` trial failed once [a copy's atime held a hash](../bugs/commands/connectors-5-import-kept-another-file.md). For a while it compared large files' atimes to the second. A reviewer rightly called that weaker, so the hash has moved and the comparison is exact again.
