# Bug 268: a plain crash that was seen late began a new grace

The fix of [bug 195](bug-195-hung-gateway-is-killed.md) caused this. No token was wrong or lost.

## How it showed
A gateway with no other node on its machine was killed, and was started again 48 s later. Its clients never resumed. Their responses read as `in_progress` for another `--grace`,
and a repeat in that time would have got the whole reply. Before that fix they were `cancelled` as soon as the successor had linked.

## Cause
The ledger took the time of the report for the time of the exit. A gateway that had been dead for a second therefore looked like one that had hung.

## Fix
An exit that is seen late begins no grace if two things show that the gateway died when it was last heard (`state/exits.rs`):

- Its links were closed, and none timed out. Those of a hung gateway time out after 0.4 s, and each anchor now reports which it saw.
- It did not run on without them, as it would behind a firewall that resets connections. A gateway notes in its file in `/dev/shm` whether it has a link to a serving anchor, and whoever sees the exit reads that.

If either sign is missing, the exit begins a grace as before, since the other mistake loses a reply. That is part of [bug 227](bug-227-client-that-left-a-hung-gateway.md).

## Test
- With whole anchors, `an_abandoned_stream_ends_once_a_neighbour_sees_that_its_gateway_has_exited`, which again allows no further grace, and `a_gateway_whose_link_timed_out_is_not_taken_to_have_crashed_then`.
- In the ledger, `an_exit_that_is_seen_late_begins_a_grace_unless_it_was_a_plain_crash` and the test after it.
- With the kernel's own files, `what_a_gateway_last_noted_of_its_links_outlasts_its_lock` and `a_gateways_lock_says_whether_it_is_cut_off`.

## Cost
The report of an exit has one more field, on the link and in the ledger, and heartbeats say how links ended. A gateway sets the length of one file ten times a second.
A gateway that hangs within a tenth of a second of a firewall's resetting all its links, and is then killed, passes for one that crashed.

## Independent check
With real processes, a killed gateway's response was `cancelled` soon after the grace, and the client of one that hung and was then killed got its whole reply. An anchor saw both exits at once.
An exit that is seen late was checked only by reading, against resets, anchors that pause or restart, and lost reports. None of them releases a hung gateway's streams early.
