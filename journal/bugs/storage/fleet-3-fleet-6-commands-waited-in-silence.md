# FLEET-3 and FLEET-6: `drain` and `park` waited for ever, in silence

**Found by** a tester (a model), on 0.4.0.

**Seen.** `drain` did not end while a parked node was off. `park` did not end if one of the five nodes that were to stay died.

**Cause.** Neither loop asked whether what it waited for could come. A store keeps a former trio until all three members have verified their copies, and a parked one cannot. Seats need five serving nodes.

**Fix.** After ten seconds both say what they are waiting for. `park` judges the request anew in each round, and fails once it has been impossible for ten seconds, or nothing has moved for two minutes.
`drain` fails after two minutes with no progress if nodes that hold data are off in maintenance, and names them. The cluster carries on in both cases.

**Options.** Dropping the drained node's copy on two members' word would end the drain, and would give up a copy on the belief that a disk which is off is sound.

**What is left.** The drain still needs the parked nodes to be started. It names all that are off, and not only those that share a trio with the drained node.

**Tests.** `parking_is_given_up_when_too_few_nodes_are_left`, `work_that_only_grows_is_no_progress`.
