# Shutting out release 0.2

## The problem
Release 0.3 ran beside 0.2, and served under ledger version 20 until every member had been upgraded. That version counts no writes and lacks several commands, so each of them had a substitute.
Eight open bugs were gaps in those substitutes: 646, 940, 991, 1053, 1059, 1080, 1102 and 1105. So were parts of 443 and 948.

Refusing links of version 14 does not remove that state. A member that is away, or a recovery from an old image, would still hold the ledger at version 20.

## The rule
This release reads version 20, and serves only from version 21 on (`Machine::OLDEST_SERVED_VERSION`).

- A replica proposes nothing and confirms no read while its ledger is older. That one check in `through_leader` covers anchors, witnesses and directories.
- The leader raises such a ledger to 21 without the members that stay away, and a recovery founds its ledger at 21. The raise to 22 still waits for every member, so an upgrade from 0.3 can be rolled back.
- A gateway does not use an anchor that serves with an empty history, as one of 0.3 does under version 20.

## Refusing to start
A vote from this release could keep servers of 0.3 serving under version 20, and a raise by it would stop any member of 0.2. So an anchor first asks the others for their reports (`versions/holdouts.rs`).
It exits if one of them runs 0.2, or if one of 0.3 holds a ledger of version 20 that some member keeps from being raised. It goes on as soon as any of them, or its own disk, shows a raised ledger.

| option | verdict |
|---|---|
| wait instead of exiting, as for formats 5 and 9 | not built: a replica that waits has already written to its log, and the service manager restarts one that exits |
| read the disk first, and ask only if it is old | not built: redb writes to any file that it opens, so every start would have had to copy the log into memory |
| refuse whenever an anchor of 0.3 has version 20 | not built: the last server of 0.2 may go straight to this release, since the others then raise the ledger at once |
| **ask first, and read a copy of the log only if an answer calls for a refusal** | chosen |

An anchor asks again every second for as long as its ledger is too old, since the others may start later than it does. By then it has written to its log, but only in ways that 0.2 and 0.3 can read.

## A member that misses the raise
Release 0.2 recorded one commit in 256, and a rollback uses terms again. So nothing proves that a raised ledger has every write on a disk of that release ([bug 948](bugs/bug-948-later-disks-are-overwritten.md)).
Such a disk waits for `anchors choose` once the raised replicas serve, or are a majority of the voters.

It does not wait beside a raised minority. Two voters that are restored from old images would otherwise go on without the third, whose later log should win the election.

## The price
- A direct upgrade from 0.2 pauses the service. Going through 0.3 does not.
- A server that is late for that upgrade needs `anchors choose`, although it has usually lost nothing. To make that rare, the leader waits 4 s for members that are silent, and up to a minute for those that answer and are still applying their logs.
- A start takes up to a second longer if no other member answers that has a raised ledger, and one is silent.
- An image of a 0.2 cluster that is booted can serve its own gateways, and the upgraded cluster only logs that it refused a link.
