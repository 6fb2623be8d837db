# Routing as a state machine

## The problem
The rules that keep a stream in one cell were written between the `await`s that carried them out, and beside the questions about a chat's privacy. One loop of 55 lines asked the directory, fenced a twin, opened the stream
and moved the claim. The choice of a cell read live links and the clock. So a rule such as "a claim never leaves a cell that has not answered" could be tested only by simulating a whole service.

## The design
`gateway/src/routing/` holds every decision about where a new stream goes, and does no I/O. It is given a `View`, which is a copy of what the gateway knows of each cell, with the time.

| concern | where it is |
|---|---|
| which cell is tried, when a claim may move, when a request starts again under another id, and which cell a refused client is offered | `routing/` |
| sending, waiting and giving up | `service/opening.rs`, `claims.rs` and `locating.rs` |
| how private the chat is | `service/turn.rs` and `chat_levels.rs` |
| who pays | `opening.rs` |

For a request with an ordinary `Idempotency-Key`, `ByClaim` returns one `Step` at a time, and has a method for the outcome of each. It passes the directory's answer on without reading the level in it.
The gateway sends the same messages in the same order as before. No rule about privacy was rewritten, and the tests in `routing/tests.rs` need neither a network nor a runtime.

| option | verdict |
|---|---|
| One machine for routing and privacy, with events for timers and new layouts. | A [pending level](pending-levels.md) is settled while the opening is under way. Turning that race into states would have rewritten the code that guards private chats. |
| One `handle(event)` for every outcome. | Most pairs of a state and an event cannot happen, and each would need a panic or a guess. |
| **A step carries what its outcome will need, and names the method that takes it.** | Chosen. Each branch of the old loop became one arm, so the two can be compared by eye. |

## What was left as it was
- **A chat's id still travels in the label** of a request to the Messages API whose first question was joined to a later one. The label is part of the digest by which a repeat is recognised, and an anchor of release 0.3 reads the id there.
  A field of its own could only be added beside it. The gateway works the ids out once, in `Turn`.
- **Finding or erasing a stream** (`service/locating.rs`) still makes its few decisions between its `await`s.

## The order of the modules
Following each `use` to the file that defines the item, 78 of the crate's files imported one another in one circle, and two more in another. There were three causes.

- `lib.rs` defined `Settings`, and low modules took all of it to read a few fields. They are now given those fields.
- The index of documents and the embedding model took the whole `Gateway`, which holds them. They now take the `Service`. What the gateway has seen moved from `admin` to `monitor` for the same reason.
- A type's fields were defined in the files that add methods to that type. Those fields' types now have files of their own.

No circle is left, between files or between folders. The table in `gateway/src/lib.rs` gives the order. A method that one file adds to another's type is called without an import, and is not counted.
