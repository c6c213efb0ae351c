# P7d: open directories cost the daemon memory without limit

**How it showed.** A user with 10,000 descriptors on one directory, each after a short read, made the node grow by 540 MiB, outside that user's limits.

**Cause.** Each handle keeps the page of the listing that it is in.

**Fix.** One user's pages may take 128 MiB, and all users' 1 GiB, after which only root gets more. Beyond that `getdents` gives `ENOMEM`. Dropping old pages instead
would have let one user spoil another's listing of one instant.

**Cost.** A user can have about 3,000 full pages of ordinary names open at once on a node.

**Test.** `one_users_unfinished_listings_are_bounded_and_hinder_no_other_user`, in `coherence/owners.rs`.
