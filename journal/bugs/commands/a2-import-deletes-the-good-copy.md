# A2: `import` deleted the good copy before it had a new one

**How it showed.** A file had changed in the source and could not be read there. A second import failed on it, and the first copy was gone.

**Cause.** The old copy was removed first, and the new one written under its name.

**Fix.** A copy or a hard link is made under a temporary name, `.baton-import-` and 32 digits. It is synced, read back, given its
attributes, and then renamed over the old one. The next import removes what an interrupted one left under such names.

**Test.** `guards`: `import::a_copy_stays_until_there_is_a_better_one`.

**Cost.** One rename for each file, one listing of each directory in the destination, and room for both versions of a file for a moment.
