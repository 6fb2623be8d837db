# Bug 940: a ledger that was given up displaced the chosen one

## How it showed
An independent check booted one anchor from an image older than an `anchors choose`. The two healthy anchors stopped, and a gateway served the image, so confirmed replies got 404.
It took either new disks on those two, or a choice that was made under the previous release.

## Cause
[The rule of precedence](../precedence.md) read choices from each replica's own log header, which is not copied with the ledger. The previous release recorded a choice only on the side that lost.
With the choice forgotten, the image won because a recovery had founded it.

## Fix
A replica takes over the choices in every report from a holder of its own ledger, so an empty one has them before it takes part. During an upgrade, and once after it, each replica asks all the others for reports.
That costs two small calls a second for each pair while the upgrade lasts. Putting choices in the log would have needed a new command, and would not have covered the earlier ones.

**What is left.** If every anchor that lost a choice under the previous release loses its disk before it is upgraded, no log header records that choice, and the image still wins.

## Test
`a_choice_outlasts_the_disks_of_the_anchors_that_were_told_of_it`. The exhaustive search of meetings now copies choices too. No test in the tree covers the upgrade.
