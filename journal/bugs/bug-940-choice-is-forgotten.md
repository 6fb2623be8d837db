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

That left a choice under the previous release whose losers had all lost their disks, so that no log header records it. Two cures were rejected. Asking whether the ledger's version has been raised, or whether the
recovery's survivors have been seen in the chosen ledger, both fail if the loser is still down during the upgrade, which is the likeliest case.

Instead a ledger now records that it has served under this release, and which orders were given under it. An older order has no claim against a ledger that has served since. If the recovered ledger has served since too, both wait for the operator.

An image may also bring back the program of release 0.2, which stops for no rival. If it began to serve out of the chosen ledger's reach, and no choice was on record, the chosen ledger stopped when they met.
[Release 0.2 is now refused](../shutting-out-0.2.md), so the two no longer meet, and the chosen ledger goes on. The image can serve its own gateways unnoticed, as a retired anchor can.
If it is upgraded and serves out of reach, both ledgers stop when they meet, and keep their disks.

## Cost
A quorum that was left out under the previous release, and is then upgraded and serves out of reach, now stops the recovered ledger as well as itself.

## Test
`a_choice_outlasts_the_disks_of_the_anchors_that_were_told_of_it`, and the scenarios in `old_choices.rs`. The exhaustive search of meetings copies choices, and starts with and without ledgers that have served since the upgrade.
`a_server_of_release_0_2_does_not_keep_an_upgraded_one_from_restarting` covers the older program.
