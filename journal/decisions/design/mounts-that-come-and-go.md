# Mounts that come and go

## The problem

A farm of rented machines has one joining and one leaving each second. Each needed an operator's invitation, and stayed for ever: four rows at the council, two entries in every node's map,
and a fence record on every shard, which each release of an expiry reads. That is 86,400 more of each in a day. And balancing waited for 5 s in which no mount was silent, which such a farm never has.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Who gives out the numbers? | The council, in a range of their own. Then "below the floor and not listed" can only mean forgotten. | The authority's register, as for other nodes. A certificate can precede its listing, and a workstation that was never invited enrols by joining, so a floor would fence innocent nodes. The register's lock would also shut out other invitations. |
| How does a shard forget? | It logs the floor, and a record for each node below it that has stayed. The floor fences and releases by itself. | Have the council wait until every shard has logged the expiry. One shard that is down would make the map grow, and one that is refounded would lose its fences. |
| In which entry? | In the next fence, so it costs no entry. | One of its own. A shard that had missed the expiry would pass a lock on under an old expiry number, and the heir could write to another shard ahead of the forgotten node (I3). |
| When is a silent one forgotten? | 10 minutes after its expiry has settled. At one death a second the map keeps 600. One that says goodbye, or is drained, goes within a second. | At once. A fault of the network that lasted 13 s would then end every mount of the farm for good. |
| What does a forgotten one do? | `EIO` at once, and `baton join` replaces it. | Join afresh under the mount. Its number is in its certificate and in every connection, and the daemon would have to keep the token. |
| Where does the invitation live? | In a file, served by a command that keeps nothing. | In the council. Every seat would need the authority's key. |

## Numbers that could run out

There are 2.1 billion node numbers, or 68 years' worth. A refounded council skips 65,536 and more, which its lost log may have given out.

We nearly missed the map's version. A chunk's name has 27 bits for it, and a visit takes six versions, so trio floors would have stopped working after 259 days, in silence. Chunks now go by the version less the *turnover*.

The council's latest expiry number was only the highest in its sessions' rows, so deleting those would have lowered it at the next restart. The settled number now raises it too.

## Evidence

These are counts, from the state machines and the simulator.

| | |
|---|---|
| 86,400 visits to the council's state, with one mount staying throughout | as many rows, and the same placement version, as after 10 |
| 200 visits a second apart, each leaving with a lock held | The next holder has locked, written and closed within 200 ms. The map lists at most one that has left. |
| What a departure costs an idle shard | 3 entries, as before: the fence, its release, and a mark of calm |
| A mount dies every 3 s, and a store is added | It gets its share. Before, it had none after 2 minutes. |
| 1,500 seeds from 29,000,000,000, with 41,519 faults | All passed. Our first runs failed, because the nemesis left some paused mounts asleep, and their writes out of the history. |

## What is left

- Every mount holds the others in its map. The nudges and the idle shards' entries [have since gone](../speed/quiet-turnover.md).
- A new council leader begins the 10 minutes afresh.
- While a dead mount may come back, files that are older than its death are freed only 10 minutes after their unlink.
