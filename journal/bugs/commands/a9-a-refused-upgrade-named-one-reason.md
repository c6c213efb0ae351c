# A9: a refused upgrade named one reason, and its remedy stopped the cluster

Found by a tester of the operator's tools.

**How it showed.** An upgrade from wire version 4 to 5 was refused with "the handover format would change". For that the runbook says to go one machine at a time.
But the releases could not talk either. Each upgraded machine had no mount, and after the third of five the others gave `EIO`. Nothing was lost.

**Cause.** The new binary reported the first difference in alphabetical order, and the wire version comes last.

**Fix.** It names every difference, and says that a new wire version takes a stop of all nodes at once. The new binary is the judge, so this also holds for an upgrade from a release
that has the bug. The runbook says which remedy to follow if several apply. It costs nothing.

**Test.** `restart`: `failures::a_refusal_names_the_wire_version_although_the_handover_format_differs_too`.

A later tester found that several fixes had changed messages without raising the wire version. Builds from before and after them talked, and the older called their logs corrupt. The version is now 6.
