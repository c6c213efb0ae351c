# artists-4: the log reported an `EIO` that no call got

**Found by** an outside tester of mappings (a model). 0.3.0 has it too.

**How it showed.** Three nodes wrote, renamed and unlinked one name. No call failed, but the logs had dozens of "cannot set the kernel's size for a file".

**Cause.** The kernel forgot the file while a size was being pushed, and that counted as a refusal.

**Fix.** It counts as done, as it already did if the file was forgotten beforehand (`push_size`).

**Test.** The tester's race gave 18 such lines in 20 s without the fix, and none with it. The suites have no test of it.
