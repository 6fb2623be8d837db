# Bug 701: a witness on exactly three sites gave no fourth vote

## How it showed
An independent check of replication put three anchors and a witness on sites a, a, b and c. Three of the four returned from a power cut, and served nothing. `doctor` said that they would.

## Cause
Four voters there would give one site half the votes, so only three vote, and three are never locked. No choice of voters keeps both promises.

## Fix
`init`, `restore` and `invite` refuse such a layout unless they are given `--sites-first`, and `doctor` reports it. Where the sites allow four voters and five, four are now chosen, since only those can be locked.

## Test
`sites_on_which_a_witness_gets_no_fourth_vote_need_consent_and_doctor_reports_them` and `a_witness_has_four_vote_where_the_sites_allow_five_but_not_six`.

## Cost
A script that sets up such a cluster needs the flag. Anchors that are started by hand, and removals that leave such a layout, are not refused; only `doctor` tells of those.
