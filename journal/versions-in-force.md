# A new version waits for the whole service

## The problem
Release 0.4 ran beside 0.3, and that gave bugs 1342, 1343, 1380, 1481, 1483, 1583, 1602, 1603 and 1724. Each had the same shape: a ledger moved to its new version once its own members had it, while a gateway or another cell still ran the old program.
Every feature then needed its own test for "is anyone old?". There were three such tests, they disagreed, and one could flip back when an old gateway linked again.

## The rule
**A version comes into force only when every member and every linked gateway, in every cell, has it. After that, a program that lacks it is refused.** Everything new in a release, including its prompts, waits for that one number.

- An anchor offers the new ledger version only if it has had no link to an earlier gateway for 4 s, and has run for that long (`ledger/src/handle/releases.rs`). A running gateway dials again within 1.6 s.
- A leader whose own members all offer it then asks every member of every other part of the service (`replication/src/versions/partners.rs`). If any part has the version already, the others wait only for their own members.
- An anchor prefers the new prompts only under the new ledger version, so they cannot go back.
- Under the new version, an anchor's listener offers only the newest link version, so the old program prints the mismatch itself. Replicas are still answered, because an old replica that hears of the ledger's version exits, which is safer than leaving two old images to find each other.

## Options
| option | why not |
|---|---|
| The directory collects each cell's readiness, and then orders the raise | It needs new messages and a record in ledgers whose version does not allow one yet. The anchor that the directory asks is also not the leader that must act. |
| Gateways report the oldest link that they have | They know nothing of a cell that is down, and a gateway is not trusted. |
| Keep a test for each feature | That is what failed. |

Asking every member costs a leader one short link to each, once a second, and only between the upgrade of its own cluster and that of the last one.

## What it costs
- The version rises about 4 s later than it did.
- A cell that is down holds back the whole service, until it returns or is forgotten.
- A gateway of 0.4 that was cut off during the raise gives 503 until it is upgraded.
- Release 0.3 can no longer be upgraded without a pause, except through 0.4, which has the bugs above.

## What went with 0.3
The links of version 15, the old forms of announcements and of lists of keys, the refusals of documents and details, the copy of the page without its additions, the second format of key files, and a terminal's download from an anchor of 0.3. Five tests of running beside 0.3's gateways went too, and these replace them:
`the_version_waits_for_a_gateway_of_the_last_release_and_then_refuses_it` and `no_part_moves_on_while_any_other_has_a_member_away_or_a_gateway_of_the_last_release`.
The code that applies old entries, the old prompts and the old formats stay, since stored data needs them.
