# Bug 949: a removed and erased founder joined again

## How it showed
An independent check of the operator's tools grew a pilot, removed its first server and erased that one's data. At its next boot it was a member again, and copied patrons' later text.

## Cause
The fix of bug 725 barred no founder, since a founder's settings were thought to name no anchors to join. Those of a pilot do, and so do those of a founder that was invited again.

## Fix
A removal bars the id and address of every member.

## Cost
A removed founder also needs a new number to come back at the same address, as the manual says already.

## Test
`so_does_a_founder_whose_settings_have_come_to_name_anchors_to_join`.
