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

An image may also bring back the program of release 0.2. Its ledger used to count as having served, so the chosen one stopped, and on real processes all three anchors then waited.
It now counts only from when it is seen to serve. That release does not start beside a rival that serves, so the image waits.

## What is left
Such an image does begin to serve if the chosen ledger is down or out of its reach when it starts. If no choice is on record, the chosen ledger then stops until `anchors choose`. No safe cure exists:
the reports are the same as when the recovery was never undone, release 0.2 stops for no rival, and the two ledgers must not both confirm writes.

## Cost
A quorum that was left out under the previous release, and is then upgraded and serves out of reach, now stops the recovered ledger as well as itself.

## Test
`a_choice_outlasts_the_disks_of_the_anchors_that_were_told_of_it`, and the scenarios in `old_choices.rs`. The exhaustive search of meetings copies choices, and starts with and without ledgers that have served since the upgrade.
`the_old_release_stops_an_upgraded_ledger_only_once_it_has_served_and_if_no_choice_is_on_record` covers the older program, and the real 0.2.0 waited in three runs of three.
`a_chosen_ledger_goes_on_although_the_old_release_serves_its_rival_and_no_choice_is_on_record` is expected to fail.
