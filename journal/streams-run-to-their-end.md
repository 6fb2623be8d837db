# Every accepted stream runs to its end

## The problem
The ledger used to stop a stream that no gateway had followed for `--grace`, and to erase a reply with `store: false` once a gateway said that it had been sent. Both acts rested on a
guess about a client, and neither could be undone. Each wrong guess got a finer one: holders, revival, kernel locks that showed a gateway's exit, counts that showed a copied machine,
and ordered lists of readers. Twenty bugs were open in that machinery, and in most of them the ledger saw exactly what it would have seen in a harmless case.

## The options
- **Refine the guesses again.** Four rounds of that had left more open bugs than they began with.
- **Park a stream that no one reads.** A parked stream still holds up a change of model, keeps its storage, and has to be revived past the quotas. It was not built.
- **Run every stream as a background one.** The cost is the compute for replies that no one wants, and only when the client sent an `Idempotency-Key` and did not cancel. That caller pays with its own places. This was chosen.

Three things had leaned on the guesses, and each got a rule of its own.

### Choices
A gateway opened `n` choices one by one, so a refusal left some running. Now one command carries the prompt once, and one decision admits all the choices. The planner places each choice on a copy of
the loads as if the earlier ones ran, and throws the copy away.

Two mistakes were made here. The first version changed each choice's seed but not the noise key that is derived from it, so all choices had one text. The test compared only seeds. It was found by reading, and
the tests now compare each choice with the oracle. The second was to apply the limit on waiting for prefill to every choice. A request with eight choices and a long prompt then waited for itself, and would have been refused for ever.

### Replies that are not stored
They are sealed when they end. Every replica must compute the same bytes, so the cipher is AES-256-GCM-SIV, which is safe without random nonces.

- **One message for the whole reply** was the first plan. A reader takes at most 4,096 tokens and alternatives in a batch, so each batch would have decrypted everything under the state's lock, or each reader would have kept a plain copy.
  Parts of 128 tokens need neither.
- **A failed decryption** can mean a wrong key, which is a 422, or bad memory, which must not be. So an empty message is sealed too, under a checksum. If it opens, the key is right.
- **Mixing the request's digest into the key on the anchor** would have kept one definition of "the same request". But a turn whose previous response has been deleted cannot be rebuilt, and must still be found. So the gateway derives the whole key.

### Vocabularies
A change of vocabulary erased every stored reply, and so had to guess when they had all been read. Now the ledger keeps each vocabulary's table. Storing bytes with each reply would have made every token several times larger.
Storing a table only at a change would fail for anchors that are restarted with another file, since the old table is gone by then. So the first anchor to join sends it, in one command: under 3 MiB for 262,150 tokens of about 8 bytes, against a limit of 8 MiB.

## The time-out
A stream that fits on no anchor would otherwise wait for ever, so a stream is ended after a retention with no token. Taken literally, that ended harmless streams in two tests in which anchors crash for an hour, and
with `--retention 5s` it would end a slow prefill. So the wait is at least 15 minutes and begins again with each lost owner, and a stream that is on trial for crashes is left to its trials.

## Two clocks
There were two clocks and two backstops. The backstop for the grace went with the grace. The one for retention existed because slow disks bring elections, and a new leader could not time the round before its own.
Now every anchor times the rounds that it applies, and whichever leads next reports the latest, so the expiry clock itself keeps time. The tests of slow rounds pass with their old limits.

## The check
`tests/model_check.rs` searches the real state and planner with stateright: two choices of two tokens, two requests, a cancel, an erasure, a restart, a change of vocabulary and an expiry, with any two commands late, repeated or lost.
It has one anchor, so it says nothing of standbys. It visits 1,267,838 states, stored or sealed, in about 35 s on four threads of a busy machine.

Four bugs were planted in the state, one at a time. A fifth, a ledger that keeps no tombstone, stays in the tests as a control.

| planted | states searched until it was caught |
|---|---|
| a choice ages while the other still runs | 1,543 |
| a late request is admitted although it was tokenized for the old model | 6,071 |
| a table is dropped while a reply needs it | 54,315 |
| a change of model is completed while a stream runs | 64,612 |

The last was missed at first. The model proposed a change only when nothing ran, and never postponed one, so no copy could come late enough. Now a late copy may come at any time.

## What it saved
The `ledger` crate went from 10,421 lines to about 9,860, without its tests. That is far less than the 1,800 that had been hoped for. Sealing, the tables, the choices and the private fields of the state's three parts took back most of what was deleted.
