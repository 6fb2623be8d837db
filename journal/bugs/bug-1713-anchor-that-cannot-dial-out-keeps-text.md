# Bug 1713: an anchor that could not dial out stored every new chat, and erased none

**Found by** an independent check of the ledger, which blocked one anchor's outgoing connections.

## How it showed
The leader went on sending that anchor every entry. A deleted response was still in its log after three times the retention, and the log grew without limit. The anchor also said, wrongly, that the voters' copies differed.

## Cause
A state becomes a snapshot only once a second replica has computed the same digest. A replica learnt of other digests only by calls that it dialled.

## Rule and fix
A replica that is sent text must be able to erase it by the same path. The leader now sends each confirmed digest, with the replicas that computed it, to any follower that has not pinged it for a second.
The follower counts those as it would count answers. So it can confirm its state, and it can also be outvoted, which it could not before.

An anchor that restarts in this state never rejoins, and is covered by [bug 1714](bug-1714-text-stays-until-an-anchor-may-vote.md).

| other option | verdict |
|---|---|
| stop feeding a replica whose compaction is overdue | not built: the text that it has already would stay, and a quorum may need its disk |
| let it compact an unconfirmed state | not built: a fault in its memory would reach its disk |

## Cost
One small message every two seconds to such a follower, and none in a healthy cluster. A leader of 0.4.0 does not send it.

## Tests
`erased_text_leaves_a_voter_or_a_learner_that_cannot_dial_out` and `one_that_cannot_dial_out_learns_that_its_state_differs`.
