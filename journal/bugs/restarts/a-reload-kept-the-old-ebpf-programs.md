# A reload kept the old release's eBPF programs

**Found by** an outside tester of upgrades (a model), by reading.

**How it would show.** A mount that was upgraded in place missed every fix to the witness's programs, such as K24's, until the node was stopped.

**Cause.** A successor took the programs and their links from the shelf, along with the maps.

**Fix.** It loads its own programs on the inherited maps. If the old ones are attached, it attaches its own beside them in the background, and then closes the old links. So no page goes unseen.
To wait for the next detachment would have been simpler, but a node with a lasting mapping never has one.

**Cost,** not timed. Six more programs are verified at each takeover. An orphan that both programs see is counted twice. That count is only an upper bound, but while it is above 0 each freed page costs a lookup.

**Test.** `restart`: `versions::a_reload_replaces_the_ebpf_programs_even_while_they_are_attached` failed before. K24 itself was not run across an upgrade.
