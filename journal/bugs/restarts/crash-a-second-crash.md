# Crash+: a second crash within 10 s ends the mount (tried, and removed)

**Found** by reading. The rule keeps a request that crashes the daemon from being sent again for ever.

**The attempt** is "Try surviving a second crash as soon as the repeated requests are answered". With it an open file outlived two crashes 3 s apart, and without it gave `ENOTCONN`.

**Why it was removed.** By reading, those 10 s also let the daemon finish what the first crash left: it evicts lasting absences, and waits for callers with old replies. Neither is in its own ledger. A third daemon would not know of them,
and could leave a name absent that exists. An error is better than that. Entering them in the ledger first would mend it.

**Not tried:** keeping the session and its locks through a crash, and keeping the mount before Linux 6.9, which cannot send requests again.
