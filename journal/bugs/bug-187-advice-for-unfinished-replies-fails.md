# Bug 187: the advice of anchors that refused another model did not always work

## How it showed
An independent check of [bug 153](bug-153-supervisor-cancels-the-old-models-replies.md) stopped `draftmesh up` in the middle of a reply, and started it with another model. The error said to give
`--cancel-replies-of`, but `up` had no such flag.

The other advice, to start the old model and let the replies finish, took a whole `--retention` if the gateways had been stopped too. That was so even if they had run beside the anchors.

## Cause
`up` passes on only the flags that it knows. And an anchor looked for gateways that had exited only while it served another gateway's link.

## Fix
`up` takes the flag. Each anchor looks for exits in a task of its own. The error says to start the gateways too, since one on a machine with no anchor is found dead only by its successor, and says how long a reply with no client takes to end.

## Test
- `following_the_advice_in_a_refusal_of_another_model_works`
- `an_anchor_sees_that_a_gateway_has_exited_though_no_other_is_linked`

## Cost
None. A gateway whose machine has been lost or rebooted still holds a change up for as long as `--retention`, which is [bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md).

## Independent check
With the anchor's new task switched off, its test fails, and the earlier `up` refuses the flag. The task looks for exits only while its anchor serves, as the old code did. The check read the change and ran these tests, and found nothing.
