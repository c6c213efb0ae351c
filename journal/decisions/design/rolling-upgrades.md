# Rolling upgrades, and how a level spreads

## The problem

[Format levels](format-levels.md) were in place, but no two releases had run side by side. Reading the code with a next release in mind showed that they could not have:

- Frames, entries, logs, manifests and `identity` were all written at the release's newest level.
- A reload was refused if that level differed, and any new field changed the handover's format.
- A workstation told its level only on joining. A reload keeps the session, so the council would never have heard of its upgrade, nor of its going back.
- An outdated node could not have decoded the refusal that was meant for it.

All this had to be in 0.2.0 itself, since it is the old side of the first such upgrade.

## How a role learns the level

These were weighed on paper. Only the last was built.

| Option | Why it lost, or won |
|---|---|
| Agree on it in the TLS handshake | Connections outlive a `finish`, and it says nothing about disks. |
| From the map alone | A command has no map yet. And a follower can get an entry of the new level before the map, then lead, and rewrite a record without its new field. |
| Answer each call at its own level | A new mount would cache values that lack fields, and an old command would still take effect. |
| **Every frame carries it** | Whoever holds a new value came by it in a frame, log or handover of that level, and so writes at it. A caller that is behind costs one more round trip, once in a role's life. |

A role starts at level 6, and not at the one before its release. Otherwise a release that was installed too early would speak a level that the council never logged, and be believed.
A mount is never believed, since root on a workstation could then end the way back. Its request waits until the server has heard the same from a storage node.

`finish` does not wait for an unmounted workstation: the only other way past a laptop in a drawer would be to remove it for good.

## Two releases in one simulator

A cargo feature for a level 7 would be switched on for the whole workspace's build. Instead the release's newest level is a thread-local, which the world sets as it changes
process. The types are the same, but the old release really refuses every byte with the new mark. Real new fields are left to `scripts/test-upgrade`, which edits a copy of the tree.

## Results

The first 370 seeds found [one bug](../../bugs/commands/a-fork-that-was-none.md), in consensus. Each of these, put in for one run, failed its scripted test: writing everything at the release's level, writing only the manifest so,
not declaring after a reload, and believing a mount.

`scripts/test-upgrade --only next` takes six nodes in three racks and a workstation through four rounds of reloads and a `finish`, under `shot`. These were dev builds on two cores of a busy machine, so the waits say little.

| Tasks a second | Tasks | Failed calls, wrong answers | Median and longest wait |
|---|---|---|---|
| 4, more than those cores could do | 917 | 0, 0 | 20 s, 61 s |
| 1 | 99 | 0, 0 | 0.6 s, 4.6 s |
| 1 | 116 | 0, 0 | 1.2 s, 8.4 s |

## What is left

- A node that goes back during the `finish` itself is shut out, and loses its open files. No saved data is at risk.
- `finish` compares replicas only where it catches two at one index, which on a busy shard it may not.
- A new variant in the handover still changes its format at every level.
