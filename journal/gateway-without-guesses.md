# A gateway that guesses nothing about its clients

## The problem
The gateway told the ledger which clients were still there, which had been sent a whole reply, and which gateways had exited. It knew none of that for
certain, and the ledger ended or erased streams on its word. Twenty open bugs were wrong guesses of that kind. Once every stream runs to its end, and a reply that is not
stored is sealed instead of erased, the gateway needs only one act that rests on a client: cancelling when a client with no `Idempotency-Key` hangs up.

## Cancelling
A copy of a running virtual machine finds all its clients gone. It also loses all its links, so a cancellation goes only on a link that is older than its client.
The gateway used to wait a second on a newer link to hear whether it was a copy. Now that cancellation is dropped, which costs only compute.

The first version dated a client from when its stream was opened. A request that had waited for a link then looked younger than that link, and the test of a copied
gateway failed. A client is now dated from its request's arrival. Ids come from the operating system at each draw, so that a copy does not repeat its original's.

## The sealing key
The first plan had the anchor mix its own digest of the chat into the key. But a turn must still be repeatable after the response that it continues has been deleted, and the gateway
cannot then rebuild the chat. So the key is derived from the request as it was sent, and a lookup by id can carry it.

## The transports
They read every stream ahead, in a thread or a task, and held their callers back, all to resume within the grace. That is gone, and so is their deadline, which a blocked event loop used up.
The price is that an application must reach a break within the retention time. Closing a stream on purpose now needs a request. Cancelling by id keeps a stored response's text, as a stock
client's hanging up does, but the id is unknown until the first event, and a cancel can overtake the request. So in every other case the transport erases by key, which leaves a tombstone.

## A caller that keeps hanging up
The attacker sends 20 requests a second for 4,000 tokens, each with an `Idempotency-Key`, and hangs up. The others send 10 a second. The limits are no refusal, a TTFT of 1 s at p99, and 1.5 times the TPOT.
These are runs of `bench peak --rate 10 --seed 1`, in the test build, on a machine with 32 cores that was heavily loaded by other work. Runs in one block were made at about the same time, and only they can be compared.

| 400 streams, no peers | TPOT at p50, ms | TPOT at p99, ms | TTFT at p99, ms | others refused |
|---|---|---|---|---|
| no attack | 30.9 | 33.5 | 289 | 0 |
| one patron, with a grace of 30 s | 35.3 | 39.0 | 687 | 0 |
| one patron, with no grace | 38.7 | 43.8 | 259 | 0 |
| one key with no quota, with a grace of 30 s | 39.7 | 41.8 | 292 | 0 |
| one key with no quota, with no grace | 45.2 | 50.5 | 250 | 45 of 1,158 |

The patron seemed to be within the limit, but TPOT was still rising when the run ended, since the abandoned streams' contexts were still growing. A run of 2,000 streams reached 59.0 ms at p50, on a
starved machine. An address's share counted a third of each reservation, which suits ordinary replies, and the grace had kept the attacker's that short. Counting all of it would have halved the ordinary replies that a branch
may run. So the share now counts all but the 682 tokens that a reply with the default `max_tokens` usually leaves unused.

| with that rule | TPOT at p50, ms | TPOT at p99, ms | TTFT at p99, ms | others refused |
|---|---|---|---|---|
| 2,000 streams, no peers, no attack | 34.3 | 51.1 | 514 | 0 |
| the same, with one patron | 40.3 | 52.6 | 677 | 0 |
| 1,500 streams, 600 peers, no attack | 22.7 | 30.1 | 745 | 0 |
| the same, with one patron | 31.0 | 36.3 | 1,009 | 0 |

The last TTFT is just over its limit. The machine's load average was near 100, so the attack was [measured again](#the-cost-on-quieter-machines).

## A key that hangs up
One key may fill eight ninths of the KV cache, and the default `--at-once` of 1,024 does not stop it. So with no grace, a key that hung up broke the limits, as the first table shows.
With a grace, a key that hung up 100 times a second also got 13 of 1,327 other requests refused, though on a starved machine.

Four cures were considered:
- **Giving a key a share as an address has.** That needs no guess, but one key would be refused well short of the 600 streams that three anchors promise.
- **A share only for what a key reserves beyond the default `max_tokens`.** Many clients ask for 4,096 tokens and use 300. By arithmetic, such a key would run about 90 streams beside any other key, where it runs 175.
- **Running unread streams in fewer passes.** That bounds their cost in time, but they would hold their reservations for longer.
- **Limiting what a key leaves unread**, which was built (`upstream/unread.rs`). A gateway cannot tell a client that has left from one that has resumed elsewhere, so this is a guess. But a wrong one only gives a new request
  a 429. It ends nothing, and the ledger knows nothing of it. The gateway looks its counted streams up in the ledger only when the key is at its limit, so it needs no timer.

A key can still fill the cache with `background` responses or open connections, as it always could.

## The cost on quieter machines
Release builds of 5c974819 and 0f1c7601 ran in turn, three times each, on an otherwise idle 32-core AMD EPYC. The commands of one turn ran side by side, each on eight cores of its own,
with the new seed 732301. No output differed, and no ordinary request was refused. Each cell is the range of the three runs.

| `bench peak` | 5c974819 | 0f1c7601 |
|---|---|---|
| TPOT at p50 with the mesh, ms | 33.40–33.58 | 33.59–33.74 |
| TPOT at p99 with the mesh, ms | 36.57–36.69 | 36.66–36.94 |
| speed-up at p50 | 1.370–1.381 | 1.369–1.377 |
| speed-up at p99 | 1.329–1.333 | 1.325–1.332 |

| 400 streams, `--rate 10`, 600 peers | 5c974819 | 0f1c7601 |
|---|---|---|
| one patron: TPOT at p50, as a multiple of that with no attack | 1.34 | 1.23–1.25 |
| the same at p99 | 1.29–1.32 | 1.26–1.31 |
| TTFT at p99, ms | 252–264 | 250–267 |
| one key: TPOT at p50, as a multiple | not run | 1.22–1.24 |
| the same at p99 | not run | 1.23–1.30 |
| TTFT at p99, ms | not run | 245–250 |

So the redesign left `peak` within half a percent. The new build ran one cluster more on the same disk, which may explain even that. The clients' clock ran 3 to 5 ms late at p99, which is more than the benchmark likes.

Those attacks were too short for TPOT to stop rising. So 1,500 streams were run once more, at 8ee71efb with the seed 905117, on a machine with a load average of about 30. TPOT peaked after about 80 s, when the first abandoned streams ended.

| 1,500 streams, 600 peers | TPOT at p50, ms | TPOT at p99, ms | TTFT at p99, ms | others refused |
|---|---|---|---|---|
| no attack | 12.1 | 14.7 | 258 | 0 |
| one patron | 15.5 | 19.0 | 259 | 0 |
| one key | 15.0 | 18.7 | 265 | 0 |
