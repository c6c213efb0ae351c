# A11: a reinstalled machine did not mount once its other seeds were retired

**How it showed.** Found by a tester of the operator's tools. A machine joined again at its old address, under an `invite` that had begun while its
old self was up. So one of its seeds had its own address and its former number. Once the other seeds had been drained, its mount and its commands found no council.

**Cause.** A storage node added itself to its seeds only if none had its address, whatever that seed's number.

**Fix.** It always drops the seeds that have its number or its address, and puts itself first. The commands of a `baton dev` cluster are exempt: they
have a number of their own with node 0's address, and a first version of the fix had them call node 0 by that number.

**Test.** `a_seed_with_our_address_and_a_former_number_gives_way_to_our_own`.

**Cost.** None.
