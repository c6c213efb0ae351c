# syncs-3: a stop on a starved machine gives up on its pages (open)

**Found by** an outside tester of the fixes for [trail-1](bug-trail-1-a-stop-dropped-stores.md) and [trail-5](bug-trail-5-a-stop-left-old-pages.md) (a model).

**How it showed.** On busy processors, 4 clean stops of 8 left `sendfile` a false end, and one of those a mapping with old bytes. A fifth lost 10,069 of 12,800 pages that had been stored into and not synced, and logged that the next `fsync` gives `EIO`.

**Cause,** by reading. `wind_down` gives up after 15 s, and the last purge then gets 200 ms. Why the wait is so long was not traced.

**Not fixed yet.** The fix to try: wait for as long as pages are being saved, and leave an unfinished purge to the supervisor.
