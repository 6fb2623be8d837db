# Bugs 1703 and 1704: `anchors choose` served clients in the middle of a choice

## How it showed
An independent check of the operator's tools split a ledger, and chose the side that had stopped.

- **1703.** Erasures and revocations that the serving side confirmed while the command ran were lost, and the command exited with 0. With clients that deleted steadily, that happened in 4 of 8 runs with no fault.
- **1704.** A response that had been deleted on the serving side could be read again for 0.3 to 1.6 s. If the command was interrupted then, it stayed readable.

## Cause
The command read the serving side for the last time and left it serving. It then resumed the chosen ledger, which served at once, and only afterwards repeated the erasures there.
[Bug 1353](bug-1353-recovery-serves-before-it-erases.md) was the second half of this mistake in `recover`.

## The rule
A ledger that is given up confirms nothing after it has been read. A ledger that an order puts in place serves no client until it has committed what the order repeats.

## Options
- **Put the erasures in a founding command, as `recover` does.** The chosen ledger would get a new id, and a lone survivor of it would have to be the source. It also does nothing about the side that is given up.
- **A pause that the command sets and later clears on each anchor.** An anchor that misses the second message stays paused for good, so anchors could not safely pass it on.
- **A pause in the ledger's state.** A ledger that has stopped can commit nothing until it resumes, which is the moment to be guarded.
- **A pause that ends by a commit.** This was built.

## Fix
The command first orders every anchor to pause (`replication/src/founding/pause.rs`). The order names the current timelines of the ledgers' histories, and is kept in the log's header.
A replica is paused while its history has one of those timelines and no later acceptance. Both `choose` and `recover` already commit an acceptance as their last step, so either ends the pause, on every replica alike.
Nothing is ever called off, so replicas of one ledger copy each other's pauses, as they copy the operator's choices. An anchor that starts in the middle is therefore paused too.

A paused replica takes part in Raft, so the command can commit its erasures there. Its anchor ends every gateway's link, says on new links that it does not serve, and drops their requests. It also confirms no change of keys.
The command reads the ledgers that are given up once they are paused. A revocation that has just been made there is repeated, unless a thief could have made it, in which case the command stops and must be run again.

If the chosen ledger is the only one that serves, only the others are paused. Its clients have had it all along, and the erasures are committed before any other anchor or gateway moves to it.

## Cost
Choosing a ledger that had stopped now refuses all clients from the pause until the acceptance, and until the command is run again if it is interrupted. It is refused while an anchor runs 0.4.0, which cannot pause.
A running replica looks at its pauses every 50 ms, and a gateway's link waits on one more channel.

A voter that serves, and that the command cannot reach, is not paused. The command already says that such a side may hold erasures that it has not read, and asks about the replies.

## Tests
`every_erasure_that_is_confirmed_during_a_choice_stays_in_force` and `an_interrupted_choice_serves_from_neither_ledger_until_it_is_finished`.
