# reports-5, reports-7: a stray CR in a path, and a time in days

**Found by** an outside tester of untidy input (a model).

**How it showed.** `baton import` made `shows\r` for a script with CRLF, and reported success. `snapshot schedule --every 1d` was told to write a unit.

**Cause.** Each command had to remember to call the check for paths, and most did not. Each flag for a time had a parser of its own.

**Paths.** One check now runs over every path in the parsed arguments (`baton/src/typed/arguments.rs`), so a new command gets it unasked. It judges only the part of a path that does not exist, so an odd name stays reachable, and so does a new one beneath it.
Reading the commands showed more of the kind: `cp` made the same name, `invite --transient` and `dev up` would have, and `rm -f` reported success while the directory that was meant stayed. `rm -f` now refuses only if the tidied path exists.
A refused number or flag was printed with its CR, and so looked right. A second line now shows it escaped.

| Option | Verdict |
|---|---|
| Trim the path | Either spelling may have data in it, and `rm` would remove the other. |
| A parser on each argument | That is how `import` was missed. |
| Refuse every odd name | macOS makes `Icon\r`, and artists end names with spaces. |

The first fix judged a copy's new name by the rule for an admin's paths. An outside tester (a model) found that it refused Persian names, joined emoji, Latin-1, `'Til Dawn` and `~$report.docx`, which 0.3.1 made.
A new name is now refused only for a control character, a space at either end, or being `~` or a shell's variable.

**Times.** One parser, on `jiff`'s spans (`crates/durations`), with days of 24 hours. Folding the case would have taken `1M` for a minute, and to systemd it is a month, so that is refused.
It is a crate of its own because `bench` and `check` use it, and depend on no other part of the project.

**Saved files.** `node.toml` was rewritten in 26 untidy ways, and a token in 9. None was misread: each gave the clean file's result, or was refused with its cause.

**Tests.** `bulk`: `a_slip_in_an_argument_makes_nothing_and_an_odd_name_can_still_be_reached`, and those of `baton-durations`.
