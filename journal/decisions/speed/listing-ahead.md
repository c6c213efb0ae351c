# Asking for a directory's next page early

**The problem.** A large directory is listed a page at a time. The leader takes 5 to 10 µs an entry to put one together, and the program waited for each in turn.

**The choice.** When a handle gets a page that is not the last, the mount asks for the next one at once. At most 64 handles have such a page, which bounds its memory. The others ask when they need it, as before.

The page was asked for after the handle's last rewind, so each name that exists throughout a listing is still returned exactly once. A rewind or a seek discards it. So does a failure, and the page is then asked for again.
Only what tokens vouch for goes into the kernel's caches, as with any page. A reload does not hand it over.

**The gain** was not measured alone. In a prototype on 0.3.1, `find` of 50,000 files took 0.7, 0.7 and 0.9 s, against 1.0, 1.0 and 1.2, in alternating runs. Profiles gave most of that to this change and to finding a lone extent without a scan.

**The cost** is one page too many for a program that stops early.
