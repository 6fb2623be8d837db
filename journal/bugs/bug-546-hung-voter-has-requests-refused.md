# Bug 546: during a change of model, a hung anchor had every new request refused

## How it showed
An independent tester of the operator's tools found it. One anchor of three was paused while `draftmesh model` waited for a reply of 4 s. The other two were idle, but they answered every request
with 429 until the paused one lost its vote. That took 131 s, and may take 5 minutes. It broke A11 and A12 in [the list](verdicts.md).

## Cause
The leader does not complete a change while a voter is away, because the others would wait for that voter after their restart. But the order had already stopped admission, and only the
leader knew why the change was waiting.

## Fix
If no stream has been unfinished for 4 s and the anchors still cannot restart, the leader logs that the change is postponed, and the old model admits streams again. Once the anchors can restart,
it ends the postponement, and the change waits for those streams as it did for the first. The same holds in the 15 s for which a change waits after an anchor's death.

The other way was to take the hung voter's vote at once, as a planned stop does. It was not chosen, because an anchor that is only paused would then leave a cluster of two voters to restart.

## Test
`the_old_model_goes_on_serving_while_a_change_waits_for_a_hung_voter`, in `ledger/src/tests/operator.rs`, fails without the fix.
With real processes, requests are refused for 8 s, and the change completes when the anchor goes on.

## Cost
A postponed change refuses requests twice, each time for as long as the longest reply. The ledger has one more kind of decision, and one more flag in its state.

## Independent check
In five runs under load, with a voter paused, cut off or killed, requests were refused for about 10 s at most, and every change completed.
