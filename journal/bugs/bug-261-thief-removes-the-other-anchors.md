# Bug 261: a thief's own removals made it the only recipient of a revocation

## How it showed
An independent check of [bug 260](bug-260-revocation-reaches-only-a-thief.md) ran `anchors remove` for both honest anchors, from the stolen server. The second order was refused, but recorded.
The thief then began a cluster of its own at its address. `secrets rotate --revoke-old`, on an honest server whose anchor was running, sent certificates to the thief alone, and said that every earlier one was revoked.
A command that was given `--recipients`, as in the runbook, was safe.

## Cause
The fix of bug 260 let a recorded removal explain the absence of any number of anchors. But until the revocation, a thief can order removals as well as the operator can.

## Fix
After a removal, the command also requires its recipients to be more than half of the servers that its folder has [pinned](bug-158-thief-at-the-first-meeting.md). A thief cannot change those pins.

Without `--recipients`, a stolen server still gets the certificates if no honest anchor has recorded an order to remove it, since it is then a member like any other.
But its removals can no longer make it the only recipient.

## Test
`a_thief_who_orders_the_removal_of_every_other_anchor_gets_no_certificates`, with real processes. Without the fix the thief gets the certificates.

## Cost
The command needs `--recipients` once half of the pinned servers have been removed, as when four shrink to two. A server that was invited and never joined counts as removed. No format has changed.

## Independent check
With real processes, a thief ordered the removal of both honest anchors and began a cluster of its own, once with the command's own anchor running and once with it stopped. It also removed only one, removed the other of a pair,
and drew an honest anchor into a forced recovery. The command refused all five, and the thief got nothing. In the first two, `--recipients` then succeeded. An honest revocation after a removal succeeded, and so did the next.
The test was read, and was not run.

The check found another way for a thief to be the only recipient, which is [bug 262](bug-262-pilots-folder-trusts-its-thief.md). The command was run without `--recipients`, from a copy of a pilot's folder that was made before the cluster grew to three.
The first server had been stolen, and had begun a cluster of its own. That copy knows of no other server, so the thief alone got the certificates and the command reported success.
The two honest anchors then stopped serving, and the same folder could no longer reach them, even with `--recipients`. When that flag was given from the start, they went on serving and the thief got nothing.
