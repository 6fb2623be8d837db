# Bug 700: one of three sites could commit alone

## How it showed
An independent check of replication rebooted c's anchor on sites a, a, b and c. Site a then had two of three votes. When it was lost, a delivered reply was gone and an erased one came back.

## Cause
The limit on a site's votes was worked out from the voters and the healthy learners. Without c those were on two sites, so there was no limit.

## Fix
`Spread` counts the sites of all members. It chooses the voters for a founding and for the leader, and no single change may give one site a majority. [The design](../voters-and-handovers.md) has the options.

## Test
`no_site_can_ever_commit_alone_and_none_has_half_the_votes_once_all_are_up` and `while_the_third_site_is_down_the_other_two_have_equal_votes`.

## Cost
While a site is down, fewer members may vote: two of three on these sites. A further failure can then stop the service where it did not before. A voter may not be removable until the missing site has returned or been removed.
