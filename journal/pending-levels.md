# Starting a stream before its chat's level is known

## The problem
Every new request in a service waited for the directory to say how private its chat was. That cost [one round trip between sites](nearest-site.md) before each first token.
The gateway waited for only 300 ms, and then ran the whole stream as private, with no log line or metric. So a busy directory could take the peers away from many streams unnoticed, which is one suspect for
[the small gain at 120 anchors](cells-at-scale-again.md).

## The design
The gateway sends the request to its cell and the question to the directory at the same moment. The stream's level is *pending* until the gateway has passed the answer on and the cell has committed it.
Three rules leave no state in which a private chat could reach a peer, or a client could be misled.

- **A pending stream is admitted as private.** Its request says so for ever, and the answer is recorded beside it. Every owner, before or after a failover, is therefore given a private stream unless the answer has been committed.
- **A pending stream has no description.** The one function that describes a stream refuses to. So the first request, its repeats and any look-up all wait, and no gateway ever holds a level that could still be lowered ([bug 971](bugs/bug-971-privacy-header-ignores-the-services-level.md)).
- **A level is settled once,** and only by an answer about the same request from the cell's own directory. With no answer in 2 s, the ledger makes the stream private for good, counts it, and notes the turn for the directory ([bug 1343](bugs/bug-1343-missed-turns-are-lost-with-their-gateway.md)).

The prefix cache needed no change. Its scope is the caller and the salt, whatever the level, and a peer caches only what it has been sent.

Three kinds of request still ask first. One with an ordinary `Idempotency-Key` needs its claim. One that asks for more privacy than its key has needs its record ([bug 648](bugs/bug-648-private-chat-needs-the-directory.md)), or may be refused for want of room.
And all requests do until every cell in reach has ledger version 22.

| option | verdict |
|---|---|
| The anchor answers at once with a provisional level, and the gateway holds the headers. | Every path that reads a level would have to know of that. A repeat through another gateway could be told `private`, and later `open`. |
| The gateway sends the answer as a request of its own, for the stream's id. | It can arrive before the stream, or for one that was refused. A key that names a cell could also have started another chat's turn, which it would then open. |
| Placement treats a pending stream as private too. | Private streams are gathered on a few anchors, so every new stream would go to those. Placement decides nothing about who reads, and uses the level that the cell's own records give. |
| **The answer follows the request on its own link, and that anchor commits it.** | Chosen. It adds one small log entry to each stream. |

## What it gains
These are mean waits for a reply of one token, in simulated time, from `anchor/tests/cells/sites.rs`. Two cells and the directory each span three sites. A temporary switch turned the change off.

| | with no distance, ms | 20 ms apart | added |
|---|---|---|---|
| the directory is asked first | 32 | 120 | 88 |
| the level is pending | 30 | 97 | 67 |

The target is 85 ms. Real machines added 117 ms where this simulation gave 88, and have not been measured with this change.

## What was wrong at first
**The gateway waited the whole 2 s for any directory.** The simulation refused that: when the directory lost its quorum, a first token took 2,150 ms, and no fault of the directory may delay one by a second.
A slow directory and a broken one differ in whether *any* question gets an answer. So a stream now waits for 2 s only while the directory keeps answering this gateway, and gives up after 700 ms of silence.
A gateway with less than one request in that time cannot tell the two apart, and treats an answer that takes longer as none.

**A pending stream counted as a chat twice,** once as private and once at its level, which would have doubled the share of chats that newcomers may read. It now counts only when its level is settled.

**A turn that has started can no longer be refused** because the directory has no room for its record. That matters for a chat that is private by its greeting's shared id. Without room, the directory prolongs the shared record instead.

## Room for private chats
A record was charged 256 bytes, so the directory's 512 MiB held 2.1 million. If a tenth of the requests begin a private chat during four hours of peak, 120 anchors need 2.0 million.

| option | bytes in its maps | verdict |
|---|---|---|
| The general map for records that expire, with two indexes | 128 | This is what release 0.3 has. |
| A set of ids for each hour | about 32, with checksums | An open chat would be looked up in 25 sets, several times for each request. An hour's records would also have to leave their accounts' charges in one step. |
| **One map of 16-byte records, and an index by the second** | 56 | Chosen. A look-up reads one map, and expiry stays gradual. |

The sizes follow from the types. A compact record is charged 80 bytes, so the directory holds 6.7 million and a cell 840,000. The tests in `ledger/src/tests/memory.rs` fill that room, and measure the process.
Records that release 0.3 wrote are not converted. They are read beside the new ones until each is prolonged or expires, so an upgrade neither pauses the ledger nor can lose one.
