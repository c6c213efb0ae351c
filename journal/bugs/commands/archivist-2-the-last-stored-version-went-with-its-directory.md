# archivist-2: the last stored version of a file was deleted with its directory

**Found by** an outside tester of the mirror (a model).

**How it showed.** `shot.new/scene` did not fit in the vault. After `rm -r shot; mv shot.new shot`, the next pass deleted `shot/scene` from the copy.

**Cause.** A name kept its last version only within one directory, and a pass kept all else only when a failure was new.

**Fix.** For as long as any file cannot be copied, a file that loses its last name goes to `kept`. Older versions of a file that lives on do not, so files that are rewritten each pass do not pile up.

**Options.** Keeping only when a failed file gets a new path misses the case in which the `rm` and the `mv` fall in different passes. The price of the wider rule is that a full vault gains no room from deletions until `kept` is emptied.

**Test.** `what_is_removed_is_kept_for_as_long_as_a_file_cannot_be_copied`, with both orders.
