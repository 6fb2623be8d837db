# Bug 204: a pilot that removed a newcomer could be ignored by its own gateways

## How it showed
An independent check of [bug 177](bug-177-gateways-follow-a-restored-pilot.md) removed a pilot's first newcomer, in simulated time, just before it would have had a vote. The newcomer served for a moment, under a later
membership than the one that the pilot had reported, and the pilot never reported another. A gateway that heard both would take the pilot for an old copy, and give 503 until either was restarted.

## Cause
An anchor reported its membership again only when it ceased to be alone, and this pilot never did.

## Fix
An anchor that has told a gateway that it is alone reports every change of its membership, within 250 ms.

## Test
`a_pilot_that_removes_a_newcomer_does_not_seem_to_its_gateways_to_be_an_old_copy` tries 20 moments for the removal.

## Cost
None worth measuring. In this case a gateway may still ignore the pilot for those 250 ms.

## Independent check
The fix was only read, and no fault was found. The new status is sent only while the anchor serves, and only on a change from a membership in which it was alone, so it cannot repeat without end. Nothing was run.
