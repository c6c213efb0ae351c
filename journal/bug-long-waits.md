# Long waits: calls on a healthy node's files took about 5 s (open)

**How it showed.** In the outside check, on a machine with a load average of several hundred. Each call succeeded in the end, with the right answer.

- Twice a rename waited about 4.6 s while one node reloaded and another failed.
- Once, calls on unrelated files waited 5.1 s when one node fell silent and another crashed 2.9 s later.
- Once, with no fault, six opens of just-published files waited up to 5.1 s. That check has a reader of the lowest priority, and
  [a starved thread holds up its directory](bug-n1-late-lookup-revives-a-name.md), but we have not shown that this was the cause.

**Cause.** Not known. No fix has been attempted.

**Test.** None shows it on demand. The fault trials print each fault's longest wait, and say when it misses the target of 4 s.
