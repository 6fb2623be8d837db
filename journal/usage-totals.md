# Daily totals

## The problem
A trial of the service as a library's IT lead found nothing to report to a board. The dashboard kept one day, in a gateway's memory, and a restart zeroed it. The totals had to last two years,
survive any crash, count each reply once, and be in the backup, without slowing the ledger.

## Where a reply is counted
A gateway sees a reply as often as it is resumed or repeated, and never sees the end of one whose client has left. The ledger ends each stream in exactly one place, `Parts::end`, so it counts there,
and needs no command for it. The last choice of a completion to end counts the chat and the prompt. Speed comes from the ledger's own clock, which moves every 50 ms. That is fine for a reply,
and too coarse for TTFT, which was left out.

The ledger cannot see refusals, embeddings or peers' tokens. Gateways and anchors send those every five seconds, in numbered batches, and the ledger remembers each sender's last number.
A gateway repeats a batch only to the cell that it first sent it to.

## What a day is
In UTC, California's evening peak would fall on the next day. A setting would be one more thing to keep equal on all servers. So the leader logs its own local date whenever that differs from the ledger's,
and every report names the time zone. It reads the system's clock each time, since a clock that is wrong at boot is usually corrected soon after.

Keeping the newest 731 days was considered. A clock that wandered through many dates would then push real days out. So nothing expires by date. When the totals fill 16 MiB, the oldest days
keep one line for each model.

## One rule for copies
A *sheet* is one ledger's totals for one day, with a count of its changes. Every recovery gives a ledger a new generation, so each sheet has a single history, and of two copies the one with more
changes counts. A report across cells, a leaving cell's handover, a backup and a restore all use that rule, and each can be repeated or interrupted.

These were considered, and not built:
- **The maximum of each figure.** It would count a day twice once one copy had been condensed and another had not.
- **A sheet for each gateway and anchor**, which needs no numbered batches. Each anchor would have a line for each branch, so that part would be three to ten times as large.
- **A copy of every sheet in the directory.** A lost cell's totals would survive without a backup, but forty cells of the size below would add 180 MB to it. `restore --only-usage` brings them back instead.

## Costs
These are from the dev profile (opt-level 2) on a Zen 5 EPYC that was busy with builds. Past days stay encoded, so a snapshot only copies them. Each figure is the best of twenty, for 731 days.

| lines a day | state, MB | encoding and digest, ms | decoding, ms | applying a reply's last heartbeat, µs |
|---|---|---|---|---|
| none | 0 | 0.005 | 0.005 | 15 |
| 10 | 0.24 | 0.17 | 0.17 | 16 |
| 200 | 4.6 | 1.6 | 1.2 | 45 |
| 1,000 | 16.7 | 6.0 | 3.9 | 85 |

The end of a reply pays for two checksums of today's lines. That is once a reply, and not once a token, so it was left simple.

The next table is of three real anchors, with 100 keys and 100 branches in use on each of 730 days. Most figures are the median of five; the last two are of one run. Days by key are 73,000 rows.

| | with no totals, ms | with two years, ms |
|---|---|---|
| the longest pause of nine replies when the leader is killed | 174 | 156 |
| from its restart until all serve | 589 | 605 |
| `GET /operator/usage`, days | 2 | 63 |
| months by key | 3 | 71 |
| days by key, as CSV | 2 | 189 |
| days by key, as JSON | 2 | 241 |
| `draftmesh usage`, days | 27 | 184 |
| days by key, as a table | 37 | 684 |
| days by key, as CSV | 41 | 567 |
| `draftmesh backup` | 50 | 191 |
| `draftmesh restore --only-usage` | | 268 |
| the dashboard, days by key | | 895 |

## What turned up
- The test of refusals used a key with one request a minute, whose very first request was refused. A new account's rate limiter was made just after the time at which it was charged.
- LibreOffice 7.4 made no formula or number of any name. With no dialog it ignored the byte order mark, and had to be told that the file is UTF-8. Excel was not available.
- The tables of the last day's use stay. They cover the last 24 hours and not a date, and they are where keys are added and revoked.
