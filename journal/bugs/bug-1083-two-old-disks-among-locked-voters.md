# Bug 1083: two old disks lost a commit in a cluster with no witness

## How it showed
A comparison of the manual with the promises showed that the fix of [947](bug-947-dead-voter-while-a-site-is-down.md) allowed only one old disk at a time in some clusters with no witness.
A simulation on sites a, a, b, b and c then confirmed the loss. With c down and one of b cut off, a write was committed. Both anchors of a went back to earlier disks, and the other of b died. The remaining three served without the write.
It was not shown on real processes.

## Cause
That fix locked four voters on two sites. A locked voter that restarts needs only a quorum, and two quorums of four share only two voters.

## Fix
Voters are locked only beside a witness, as in release 0.2. Any others wait for every voter after a restart.
The search of every layout then found voters that stayed locked after their witness had left, since their sites allowed no other change. Those are now unlocked too.

## Cost
Bug 947 was open again, until its second fix locked such voters under a stricter rule.

## Tests
`two_old_disks_wait_for_the_latest_log_while_the_third_site_is_down`. The search of every layout also requires that without a witness no restart goes on without a voter that is alive.
