# Which of two ledgers goes on, and how a gateway notices a rollback

## The problem
[Ledgers are never merged](two-ledgers.md), but nothing stopped one that was serving. A quorum that a recovery had left out only logged a warning when it met the
recovered ledger ([bug 674](bugs/bug-674-left-out-quorum-resumes.md)). And a gateway answered from servers that had been rolled back, although it had seen their later writes
([bug 443](bugs/bug-443-old-copy-hides-a-second-lost-disk.md)).

## Two ledgers that meet
| option | verdict |
|---|---|
| both stop | not built: a restored pilot would stop the two intact servers, which is bug 6 again |
| the one that serves goes on | the old rule. Both may be serving |
| an order decides, and then most of the last common voters | not built: a pilot is the only voter of its past, so its restored copy would win. An ancestry does not record those voters either |
| **a choice, then an order, then growth, then most of all who have voted in either** | chosen |

`Rivalry::hear` is the one place that decides, for a starting replica and a running one. Two replicas use the same two reports, so at least one stops. If every replica of one ledger
meets every replica of the other, then one ledger has none left running. Three additions cover meetings that are only partial:

- The reason for stopping is in the log's header, so a restart out of the rival's reach does not undo it.
- A leader asks the members that do not follow it for their reports, since the other ledger may have removed it and never call.
- A replica stops on the word of a fellow that has met the rival. That is passed on only once, so that it cannot outlive its source.

`founding/precedence/tests.rs` searches three replicas with any of five ledgers, every order of meetings, and two orders of an operator that each reach one replica. It uses the real function, so it was written together with it and not before.
It checks that two ledgers which have met never both go on, and that the last ledger left always does. It found no fault. The older model, of what stays on the disks, still holds.

**The price.** A recovery that is ordered by mistake on one stray anchor now stops the healthy cluster when they meet, until `anchors choose`. Both ledgers may confirm writes for about a second after they can reach each other.
A replica of the previous release does not know the rule.

## A rollback
| what the gateway remembers | verdict |
|---|---|
| the highest term and index | not built: restored servers reuse both, and idle heartbeats soon pass any index |
| where each anchor's log ended when it started | not built: a second restart hides the first |
| a mark that it asks each anchor to confirm | not built: every link would wait for a round trip through the leader before it served |
| **a count of writes, and the timelines in which they were made** | chosen |

An anchor commits a new timeline before it first serves, and a leader does so in each term. A timeline's id is a digest of the one before, so two histories show exactly where they parted, however far either has gone on.
An operator's acceptance is one more timeline, and counts only if it comes after that point. The gateway does not tell the anchors to stop, since it faces the public and must not be able to halt a cluster.

**The price.** One more commit at each start and election, a message of a few bytes ahead of an answer, and up to 1,024 timelines in the state. None of this was measured. A gateway that misses more timelines than that also waits for the operator.

**What is left.** A gateway that restarts forgets what it saw. Tokens are counted only four times a second, so a rollback by less may go unnoticed, and the same tokens are then made again.
Servers that are restored with their memory, and hold no election, look like replicas that lag.
