# Showing peers only a history that is known to be open

## The problem
A chat was open unless a record said that it was private. The record was found by the chat's first question, and lasted for a day. So each way to lose a record, or to miss it, showed a private chat to peers, and each release had patched one more:
a trimmed chat ([1600](bugs/bug-1600-trimmed-chat-reached-peers.md)), a long pause ([1601](bugs/bug-1601-paused-chat-reached-peers.md)), a refused question ([1700](bugs/bug-1700-refused-question-reached-peers.md)),
a recovery ([1701](bugs/bug-1701-joined-messages-passed-for-a-first-turn.md)) and a turn that the directory missed ([1343](bugs/bug-1343-missed-turns-are-lost-with-their-gateway.md)).

## The rule
A request with a history is open only if the service knows that history to be open. Whatever is lost or late can then cost only speed.

- A gateway that serves an open or trusted turn makes a digest of the messages as they were sent, without the leading system messages, and of the reply as it was served. The digest is keyed by the cache scope.
- A later turn is as open as that digest says, if only one message of the user's follows, or no more results than the reply had calls. With any other history it runs as private.
- Such a turn writes no record of a private chat, so it cannot be refused for want of room. It leaves no digest either, so the rest of its chat is private too.
- The level travels beside the request, and is no part of the digest of its body. A repeat therefore finds its stream although the history has been forgotten meanwhile.
- The records of private chats stay. They cover a first question that is asked again, and a turn whose caller vouches for its history but forgets its level.

## Where the digests are kept
These options were weighed by reading the code. Only the last was built.

| option | verdict |
|---|---|
| In the ledger, beside the finished stream | The ledger has tokens, and only the gateway knows how they divide into reasoning, content and calls. It would add a log entry to each turn, and put digests of sealed replies on the disks. A chat that moves to another cell would not find them. |
| In the directory | The answer could come with the chat's level, but a cluster on its own would need a second path, and the directory would take a write for every open turn. |
| In a signature that the client sends back | Stock clients send back only the text. |
| In one gateway's memory | A load balancer sends the next turn to another gateway. |
| **In every gateway's memory, passed on by one anchor** | Chosen. The look-up is local, so it is the same in one cluster and in many cells, and no ledger changes. An anchor keeps nothing. |

A client can send its next turn to another gateway before the digest has arrived there. So a gateway also announces each question as its reply begins. A turn whose last question is known, but whose last reply is not, waits for up to 250 ms.
No other turn waits for a digest.

## What clients do to a history
| change | how it is allowed for |
|---|---|
| They trim a reply, or divide it into blocks or items. | A reply's white space is left out, and consecutive messages of the assistant's count as one. |
| They drop the reasoning, from all replies, from the earlier ones or from the latest. | A turn leaves up to four digests. Reasoning that is sent back must be the reasoning that was served. |
| They give calls other ids, or encode the arguments again. | Ids are left out, and the arguments' members are sorted. |
| The user stops a reply. | The gateway leaves a digest for each of the last 33 places at which the client may have stopped reading, [even if it has written the whole reply](bugs/bug-2073-a-reply-stopped-late-lost-its-peers.md). |
| They take one of several choices. | Each choice leaves its own digest. |
| They name a `previous_response_id`. | The ledger has that response's level, so no digest is needed. |

The passages of the library's documents are added after the digest is made, so they do not disturb it.

## What it costs
These runs counted the later turns that stayed open to peers, from the gateways' two counters. They used a development build on a machine that was busy with other work, with `--arm mesh --seed 1 --pacing sleep` and `benchmark/fleet-small.json`.
No request vouched for its history. They are smaller than the benchmark's own scenarios, which did not finish on that machine in the time allowed, so they say nothing about speed.

| scenario | other flags | later turns | open |
|---|---|---|---|
| `chat` | `--gateways 3 --clients 60 --streams 400 --think 0 --max-reply 40` | 664 | 664 |
| `chat` | `--cells 2 --gateways 3 --clients 120 --streams 800 --think 0 --max-reply 40` | 1,334 | 1,334 |
| `rush` | `--gateways 2 --rate 4 --streams 600 --think 3 --max-reply 60` | 849 | 849 |
| `rush` | `--cells 2 --gateways 3 --rate 5 --streams 600 --think 3 --max-reply 60` | 952 | 952 |

For the time that the digests take, one client sent 600 later turns of 7.7 kB, each for one token, at the cost `free`. Every other one asked for privacy, and so skipped the digests.
The median was 41.8 ms for the open turns and 41.0 ms for the private ones, and the 90th percentile was 64 ms and 66 ms. The difference is within that machine's noise.

- An application that trims, summarises or writes its own histories loses its peers, unless it sends `X-Draftmesh-Repeats-Privacy: 1`. So does a chat that pauses for over half an hour, or that reaches a gateway which has just started.
- In a service of cells, a turn with an unknown history asks the directory before it starts. That adds one round trip to its first token, as for any turn that asks for privacy. The alternative was a new ledger version of the pending level.
- If an application has edited the last reply of an open chat, its next turn waits the whole 250 ms for a digest that never comes. The chat is then private, and its later turns do not wait.
- Each open turn of an API key sends two small messages to every other gateway. The chat page's turns send none, but each erasure sends one.
- A gateway's two tables take up to about 35 MB each. The 20 MB for turns that the directory had missed have gone, since the cells' notes do that work.

## At full size
Release 0.4.0 and 03dec8cf ran with the default arm and the same seeds, on a quiet 32-core Zen 3 VM. Each row is one pair. The first ran in turn, and the others side by side.
With two gateways, only the first one's turns were counted.

| scenario | gateways | later turns | open | 0.4.0's TTFT at p50, p90 and p99, ms | 03dec8cf's | 0.4.0's gateways, cores | 03dec8cf's |
|---|---|---|---|---|---|---|---|
| `chat` | 1 | 4,072 | 4,072 | 189, 255, 386 | 190, 247, 352 | 0.30 | 0.30 |
| `chat` | 2 | 1,841 | 1,841 | 188, 240, 375 | 187, 246, 364 | 0.32 | 0.35 |
| `rush` | 1 | 2,825 | 2,825 | 95, 137, 219 | 94, 143, 244 | 0.20 | 0.21 |
| `rush` | 2 | 1,399 | 1,399 | 114, 167, 345 | 111, 167, 295 | 0.26 | 0.28 |

Every later turn stayed open, although `rush` loses an anchor for a third of its time. First tokens came no later, and TPOT at p99 was within 0.7%. The digests take at most 0.03 of a core, so they were left as they are.

## What is left
Text that an application pastes into a new question or a leading system message cannot be recognised, and SECURITY.md says so.
An anchor or gateway of release 0.4.0 knows nothing of this rule, so it holds in full only once every server has been upgraded. Asking such an anchor for `private` would have changed the digest of the request's body, and broken its resumes.
