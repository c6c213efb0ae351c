# A5: a second `init` overwrote the live authority's key

**How it showed.** `init` with a second configuration file beside the live one failed, since nobody joined, but had replaced `authority/ca.key`. `invite`
then handed out certificates that no node accepted. Likewise `scripts/witness down` removed a data directory that `up` had refused.

**Cause.** Only the configuration file was looked for, and keys were written with truncation.

**Fix.** Keys are created exclusively, and `init` and `join` look for them before they make anything. A new authority is saved only when it
issues its first certificate, so an `init` that nobody joined can be run again. `invite` refuses an authority that is not its own node's.
`witness down` empties the data directory only if enrolment, which needs an empty one, succeeded, and removes it only if `up` made it.

**Test.** `guards`: `enrolment::no_command_overwrites_a_key` and `enrolment::the_witness_script_removes_only_what_it_made`.

**Cost.** A machine that joins a second time needs its old keys moved away by hand.
