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
The test fails with the fix switched off. A second check tried 150 more removals in simulated time, with three speeds of disk, a second newcomer, and a power cut of the pilot, the newcomer or both.
The newcomer served in 35 of them. In 28 the pilot never seemed to be an old copy. The other seven gave no verdict, because an anchor asked to be restarted, which that harness does not do.
Following those up led to [bug 258](bug-258-pilot-yields-to-a-removed-newcomer.md), which this fix did not cause.
