# A16: a rack label with a stray space was another rack

**How it showed.** Three machines joined as `row-a`, `row-a` with a carriage return, and `row-a` with a space. `status` showed one rack three times and said safe. Without that rack, files could not be read.

**Cause.** Labels were compared as bytes. Other values had slips of the same kind, so all of them now pass through `baton/src/typed.rs`.

| Value | What a slip did | Now |
|---|---|---|
| rack | another rack; an empty one, from an unset variable, meant none | one spelling (`council/src/racks.rs`); an empty flag is refused |
| address | any text passed as a host; the resolver takes `10.0.0.010` for `10.0.0.8`; a name with only IPv6 addresses listened on IPv4 | one spelling, or refused |
| path | a carriage return made a new directory on the root disk | refused, unless it exists as typed |
| size | `"10G"` was refused; a number of bytes was taken as MiB | units are taken; a number over 2^24 is refused |
| token | a byte order mark or an empty first line was refused; `+f` passed as two digits | taken, or refused with the count |

**Tidy or refuse?** Labels are tidied, because the errors are unequal: two racks taken for one only narrow the choice of places. Keeping only letters and digits would have made `1-11` and `11-1` one rack, so gaps stay.
Paths are not tidied. A node of 0.1.0 may have its data in the untidy directory, and would start with an empty disk.

**Labels that are already stored.** The planner compares them by their tidy spelling, and its ordinary spreading then moves the copies apart. That needs no migration, and covers dead nodes.
Tidying them as the log is applied was rejected: the first council's seats follow from the labels in the founding entry, which must replay as it did.

**A wrong guess.** The planner's test first expected quiet after 100 rounds. Once the crowded rack has given copies up, bytes are uneven, and evening them begins only after 120.

**Tests.** `copies_move_apart_if_the_stored_labels_are_spellings_of_one_rack` in `council/src/plan`, which failed before. Those in `typed` and `config.rs`, and `enrol`. The name with only IPv6 addresses has none.

**An outside attack** tried untidy flags, token files and settings on real nodes for ten minutes. `data_dir = ""` stood for the directory of `node.toml`, so a node would have started on no disk. A node now refuses it. The first fix refused it for every command, and so broke all the admin commands of `baton dev`, whose file has just that.
