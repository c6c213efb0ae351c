# A18 and A19: names in reports, and 32-bit programs

**A18.** `import` printed a name's newline and escape sequence raw, so a name could forge a line of its report. `top --json` gave `director\'s cut.exr`, which names no file.
Three commands had three ways to show a name. Now all use that of `fsck` (`wire/src/printable.rs`), which `printf %b` undoes, and which also escapes the controls from U+0080 on.
`top --json` gives the name itself, with U+FFFD for bytes that are not UTF-8. `fsck --json` keeps its escapes, since its paths are used to restore files and must be exact.

The web server also answered 400 to `HEAD` and `OPTIONS`, with which monitors check. They now get the status of a `GET`.

**A19.** A 32-bit program without large-file support gets `EOVERFLOW` from `readdir` and `stat`. An inode's number has its shard and a place in that shard's log, and cannot be folded into
32 bits without two files sharing one. It is listed among the departures.
