# Bug 164: a corrupt replica serves until the next checkpoint (open)

## How it showed
An independent check altered a response in one anchor's memory. One read got the altered copy before the anchor noticed, 1.2 s later.
That is within [D10](verdicts.md), which at efa2275 promised only that a replica notices in a few seconds. It is a wrong answer all the same.

## Cause
A replica answers from its own memory, and its state is compared with the others' only every 2 s, or every 10 s with a ledger of 40 MB.

## What is fixed
Each stream has checksums of its description, of its end, and of every 32 tokens with their log probabilities and origins. They are made as commands
are applied, and never again from what is in memory. A replica verifies what it is about to tell a client. If that has gone bad, a lookup is refused
as unavailable and a reader gets nothing from this replica, which the next checkpoint then has repaired. Nor does an anchor take over a stream whose reply has gone bad.

Other records have checksums that exist only in memory (`protocol/src/integrity.rs`).

| record | when it is verified |
|---|---|
| a request, with its prompt, settings and privacy | at its admission, and whenever an owner takes it |
| a key or a revocation, in the ledger and in each anchor's and gateway's keyring | at every read |
| the chat page's settings, with the system prompt | when an anchor sends them and when an operator reads them, and the system prompt at each chat |
| a tombstone, a private chat's level, the answer to an operator's change, the retention clock | at every read |
| the maps of keys, streams and tombstones | at every lookup, against a second copy of their keys, so that a miss is verified too |
| the ledger's clock, the anchors' table, the gateways' liveness, the model and the other small fields | before each command, by every reader, and after the leader has planned a round |
| a running stream's placement, epoch, grace and losses | before each change, and after the leader has planned a round that moves, abandons or ends it |
| a stream's holders, an unstored stream's reader, the charges for storage | at every read |
| a command, from its proposer to every machine | see [bug 236](bug-236-damage-that-a-replay-repeats.md) |

A node that finds such damage exits. It cannot simply refuse, because most of these records are read while a command is applied, and because no comparison
repairs a keyring. That was the worst case: copies of a key are merged by taking the greater, so one flipped bit in one gateway could have revoked a key, or made it an
operator's, on every server and for good. Each record is also verified as it is encoded. So the damage reaches no snapshot, on a disk or for another replica,
and the node is sound when it has restarted, even if it is a lone anchor.

### The model, the KV cache and the working copies of a reply
A checksum that is verified now and then would let wrong tokens out until its next turn. So these are verified at each use, before the result can leave the node. A node that finds damage exits here too.

| what | when it is verified |
|---|---|
| each strip of 32 rows of the target model's weights | just after each product with it, while it is still in the processor's cache |
| its norms, biases, routers, RoPE frequencies and sizes | at the end of each pass |
| the text of each token in its vocabulary, and the tokens that end a reply | at every read |
| each page of its KV cache, which is one head's share of one layer of a block | just after attention has read it, before it is changed, and as it is copied or exported |
| a stream's block table, and the prefix cache's index | whenever a pass, an import or an export takes the table, and at each hit |
| each block's state and its counts of holders, and the lists of free blocks | before a block is shared, freed or given out |
| the pass loop's copy of a prompt and its reply, and how much of it is cached | as the stream is admitted, and as its tokens are put into a pass |
| a stream's sampling settings, biases and counts for penalties, and its id, epoch, stop strings and remaining length | before each token is drawn, and before a pass's tokens are added |
| a gateway's copy of each token, and of the reply's end | at every read |
| the text that a gateway holds back, or gathers for a whole completion, for a choice that must wait or for a response's last events | before it is extended or written |
| a gateway's parser of reasoning and tool calls, with the reply's format | at every token, against [a second parser](bug-456-long-call-is-hashed-at-every-token.md) |

A damaged KV block is not dropped and computed again, because the pass that finds it has already used it. The exit has the same effect: the streams move, and their new owners import copies that were verified as they were exported.
Damage used to get a valid checksum at the export, and so could reach the standby and outlive a restart. Draft models verify no weights and no KV pages, since no draft can change a token.

On three real anchors with SmolLM2-135M, one bit of one anchor's weights was flipped, and 12 seeded requests were repeated. Before this change, 4 of them got another text and nothing noticed.
After it, that anchor exited, and all 12 got the same text and log probabilities as before the flip.

## What is still open
Most of what remains is memory that is being worked on: a field between its check and its use, a request or a round of decisions before it is encoded, a pass's activations and logits, and an event on its way to a socket.

Some things stay in memory for longer and still have no checksum.

| what | why |
|---|---|
| the program's code, its pointers and its allocator | A check would be made of the same. |
| the tables that turn text into tokens, a compiled chat template and a grammar's state | They are private to the libraries that build them. |
| the ledger's indexes, and the leader's estimates of load | Damage can only delay a stream or an expiry, or misjudge a placement. |
| a node's settings, such as its limits, its timeouts and the length of the context | They decide whether and when a request is served, and how long a reply may be if it sets no limit. Once the ledger holds the request, they change none of its tokens. |
| a gateway's copy of the rest of a stream's description, a request's output options, and the counters that number events | Damage can give a reply a wrong model name, seed, time, usage or layout. A wrong event id makes a client that then resumes lose or repeat text. |
| the settings that a response repeats, and an earlier turn while a gateway quotes it | They belong to a request that is being built, or are only shown. |
| the pass loop's copy of a stream's account and cache scope, and the scheduler's estimates | They change no token. |
| the stand-in model | It exists for tests and demonstrations. |

More checksums could cover the last five rows, and would make a wrong answer a little less likely. But no check that a node makes by itself can close this bug. Whatever it checks last, it must then act on the
result, and copy the answer to a socket, with code and buffers in the same memory. A bit that flips after that check and before the link's or the socket's own checksum is made gives just what a sound node
with another answer would have sent, so nothing later can tell. Another check only moves that moment. The test that is expected to fail
changes a state that no one is reading, and asks that its replica stop at once. Having two replicas agree
on every answer would cover the ledger, but then a lost link would [pause replies](bug-77-lost-link-pauses-replies.md), which is promised not to happen.
To cover the tokens too, two anchors would have to compute each one.
The full remedy is memory that corrects its errors.

## Test
- `a_token_or_a_log_probability_that_has_gone_bad_is_never_delivered`
- `a_description_that_has_gone_bad_is_given_to_no_lookup_and_no_repeat`
- `an_anchor_does_not_go_on_from_a_reply_that_has_gone_bad_in_its_memory`
- `no_owner_runs_a_prompt_a_setting_or_a_privacy_that_has_gone_bad`, and the other tests in `ledger/src/tests/integrity.rs`
- `a_key_or_a_revocation_that_has_gone_bad_is_neither_acted_on_nor_passed_on`
- `a_leader_whose_clock_has_gone_bad_abandons_no_stream_early`, which used to be expected to fail, and the five tests that follow it. All six fail with their checksums switched off.
- `no_logits_come_from_weights_that_have_gone_bad`, and the other tests in `cpu/src/damage_tests.rs`, which run a real model
- `no_pass_reads_a_prompt_or_a_newest_token_that_has_gone_bad`, and the other tests in `speculation/src/engine/damage_tests.rs`
- `a_table_or_an_index_that_has_gone_bad_leads_no_stream_to_another_block`, `no_prefill_goes_on_from_a_position_or_in_a_table_whose_number_has_gone_bad`
  and `no_block_is_shared_freed_or_given_out_again_by_a_record_that_has_gone_bad`
- in the gateway, `a_piece_that_has_gone_bad_is_never_unpacked`, `an_end_that_has_gone_bad_is_never_told`, `text_that_has_gone_bad_while_it_was_held_back_is_never_sent`,
  `a_call_that_has_gone_bad_while_it_was_held_back_is_never_sent`, `text_that_has_gone_bad_while_it_waited_for_another_choice_is_never_sent`,
  `a_completion_is_not_written_from_text_that_has_gone_bad_while_it_was_gathered` and `a_response_does_not_end_with_text_or_an_item_that_has_gone_bad`
- `a_replica_whose_memory_is_corrupt_stops_serving_before_it_answers_again` shows the rest, and is expected to fail.

The first of these alter a stream at each step of its life, in tests of the ledger. The random histories, which now have erasures, private chats and keys too, verify every record
after every command and across a snapshot.

## Cost
A stream is charged 64 bytes more, and 8 for every 32 tokens. Each lookup hashes the description, and each read up to 62 tokens more than it returns. Reading the newest token takes
0.1 µs, or 2.3 µs with 20 log probabilities, however long the reply is, and a lookup takes 0.4 µs. A lone anchor has no one to compare with, so it withholds a damaged stream until it restarts, which it does by itself when it [next compacts its log](bug-181-sound-replica-is-overwritten.md).

The other checksums cost the following, in the tests' optimized build on a busy machine.

| | before | after |
|---|---|---|
| checking a key for revocation, among 1,000 | 22 ns | 66 ns |
| finding a tombstone, among 210,000 | 0.29 µs | 0.51 µs |
| encoding those for a snapshot or a comparison | 67 ms | 75 ms |
| encoding 60 prompts of 8,000 tokens | 2.4 ms | 3.9 ms |
| applying a token for each of those | 6.3 µs | 7.4 µs |
| the memory of a tombstone | 265 bytes | 312 bytes |

A tombstone is therefore charged 320 bytes instead of 256, and their room has grown from 192 to 240 MiB so that as many fit. A stream is charged another 48 bytes.
Records of refusals and of private chats have grown by about as much, and are charged as before so that as many fit. When full, each kind therefore takes about 15 MiB more than its 64.
The ledger's version changes. The exit of an anchor is a crash like any other, so its replies pause while they move.

The checksums of the clock, the placements and the charges came last, and change no format. They were measured in the same way, with 60 streams.

| | before | after |
|---|---|---|
| applying a token for each stream, and a report that it is mirrored | 11 µs | 38 µs |
| applying an empty heartbeat | 0.06 µs | 1.3 µs |
| planning a round | 4.5 µs | 5.2 µs |
| verifying the small fields, whenever the state is locked for reading | none | 0.6 µs |

The checksums of the weights and the KV cache slow every real model, and change no format. These figures are for SmolLM2-135M in Q4_0, on one thread of a very busy machine. Each is the median of ten runs,
which took turns, and a run's figure is its quickest of several passes. Runs differed by more than these columns do, so the figures are rough. No larger model and no other number of threads was measured.

| | before | after |
|---|---|---|
| decoding a token after 100 | 6.4 ms | 7.2 ms |
| decoding a token after 2,000 | 11.9 ms | 13.4 ms |
| prefilling the first 96 tokens | 69 ms | 70 ms |
| prefilling 96 tokens after 2,000 | 201 ms | 240 ms |
| keeping a draft token that was right | 5 µs | 20 µs |
| exporting a block | 14 µs | 23 µs |
| importing a block | 13 µs | 31 µs |

The pass loop's checks take about 0.2 µs for each token, and 1.2 µs in each pass for a table of 500 blocks. With a penalty or a bias, drawing a token from a vocabulary of 49,152 takes 50 µs more, where it took 205.
A gateway keeps 8 bytes more for each token, and verifies it in 0.02 µs, or in about 0.4 µs with 20 log probabilities.

## Independent check
The first was of the checksums of replies.
On real processes, 200 readers at once got the same bytes of replies of up to 8,000 tokens, both stored and running, and 30 did so with 20 log probabilities for each token.
A stream was revived after its gateway's pause, and 640 streams went through a blackout, an emptied disk and restarts. No checksum raised a false alarm, and
the random histories of the ledger now check that after every command and across a snapshot. That machine was too busy for the limits on pauses to be judged.
One gap was found and closed: a new owner went on from its own copy of the reply unchecked, so its wrong tokens would have been committed on every anchor.

A second was of the other checksums. No type that they cover has an unordered map or changes in place, and floats are hashed by their bits. On real processes, requests with negative zeros,
subnormal numbers, repeated biases, schemas and tools raised no false alarm, before or after all anchors restarted. When a bit of the system prompt was flipped in a running anchor, it exited within 3 s, its reply
finished elsewhere, and it came back sound. A gateway exited at its next chat. Two faults were found and fixed: [placement caught the panic](bug-241-placement-hides-damage.md) that should stop an anchor,
and [each request copied and hashed the whole page](bug-242-requests-copy-the-page.md). The random histories had stopped checking that replies only grow during a cancellation or an erasure, and now exempt only
the erased stream. An anchor's memory was not measured with every kind of record full.

A third was of the checksums on the clock, the anchors' table and the placements. In the code, the state changes only as a command is applied or a snapshot is decoded, and both make its checksum again. The runs on real processes for
[bug 236](bug-236-damage-that-a-replay-repeats.md) raised no false alarm. That checksum also covers the terminals' counts and the streams that await revival, so it costs more than was measured when there are many of those.

A fourth was of the checksums of the model and the working copies. All their tests fail with the checks switched off. No false alarm came from 60 seeds of the simulation, the chaos and failover tests, or real anchors with
SmolLM2-135M in Q4_0 and Q4_1. Those served about 2,600 requests through kills, freezes, partitions and power cuts, with drafts, imports, resumes, hang-ups, several choices, stop strings, tools, schemas, penalties and log probabilities.
The other families and formats were run only as the small models of the backend's tests. The check found that [a long tool call took quadratic time](bug-456-long-call-is-hashed-at-every-token.md), and that two copies were not verified:
a draft token's keys and values as they were kept, and the tokens of a choice that waits for another. It closed those, and added the checksums of positions, ids, sizes and the states of blocks, whose cost it did not measure apart.

It also timed the loss of one anchor, for which the limit is 2 s, on 32 cores with a load average of 75 to 210. With short chats, the longest pause at 20 faults was 0.69 s. Then 12 replies with prompts of about 500 tokens ran on three anchors
of one thread each, beside the same run on the build from before these checksums.

| | before | after |
|---|---|---|
| longest pause at a freeze, in each of 7 runs | 0.5 to 1.2 s | 0.9 to 1.5 s |
| longest pause at a kill, in each of 7 runs | 0.9 to 1.7 s | 1.0 to 2.3 s |
| processor time of the busier anchor during that pause, in each of 3 runs | 0.8 to 0.9 s | 1.0 to 1.1 s |

Two of those pauses passed 2 s, both at a load average above 170, when the machine had over five runnable threads for each core. The promise is for CPUs that are sized for their load, so that does not show it broken. But a failover does take about 30% more work, and
the [mixture of experts](../experts.md#the-mixtures-failover), which paused for 1.5 s, has not been timed again. It may now be close to the limit.

## The pass loop's copy of a stream's privacy
A review of the known issues pointed out that this copy could be guarded, and that one flipped bit in it could show a private chat to a peer. It now has a checksum, which is verified at the one place where a peer is given a text, and before the level is changed.
That costs one checksum of a byte for each job. The test is `a_private_stream_whose_level_goes_bad_in_memory_stops_the_anchor_before_any_peer_reads_it`.
