# Listing a busy directory by names

**Problem.** Beside 396 writers, a listing of 53,000 names took up to 2 s. Each page of 512 waited for its turn at the leader, and most of its cost was tokens that the lister never used.
Four listers added 46 to 69 µs to the leader's cost for each new file.

**Choice.** If the first page comes without the directory's own token, the directory is busy, and the mount asks for the rest by names only. From level 9 such a page has 8,192 names.
A program that then looks at the entries has their tokens fetched, a page for each miss. The first page is as it was, so up to 512 names are still of one instant.

**Gain.** In a prototype on 0.3.1, on five cores, the slowest listing took 0.27, 0.28 and 0.24 s for 75,000 names or more. It had taken 1.74, 1.87 and 1.96 s for 53,000.

**What the prototype had missed.**

- A mount of 0.3.1 would read long pages correctly, but fetch the tokens of only 512 names for each. So a leader keeps them short at level 8.
- A handle keeps its page, and a user's pages may take 128 MiB. A few hundred handles with long pages would have given `ENOMEM`. So pages are cut to 512 names while the mount keeps 8 MiB of them.
