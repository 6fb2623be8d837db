# Bug 149: a gateway that was only cut off was taken for dead, and its client lost its reply

It came with the fix for [bug 110](bug-110-cancelled-response-goes-on.md). Before that fix, such a client got its whole reply.

## How it showed
An independent check sent SIGTERM to a gateway, which closed its port and went on with its replies, and then closed its links for longer than `--grace`.
A read through another gateway gave `cancelled`. When the links came back, the client, which had never left, got 126 events of 408.

## Cause
A gateway was presumed dead if its link closed and its port refused connections, or if another made a link with the same host name and address. A read, a repeat
or a need for storage then ended its streams for good. A firewall, a gateway that is draining, and two machines with one name all give the same signs.

Two smaller gaps had the same effect. A gateway that resumed a stream became its holder only with its anchor's next heartbeat, which is lost if that anchor dies.
And a gateway that found a stream awaiting revival did not become its holder until the stream ran.

## Fix
Nothing is presumed any more. Each gateway holds a lock, which is the name of an abstract Unix socket, and its id says on which running kernel (`link/src/locks.rs`).
While a gateway holds an abandoned stream, any anchor or other gateway on that machine looks at its lock. Only the end of the process frees the lock, and the anchors then
release its streams for it. So a gateway that is killed is found dead by the anchor beside it, or by its successor, even if it was paused first.

The ledger records the gateway in the entry that answers a resume, and accepts holders for a stream that awaits revival.

Copies of one running virtual machine have the same boot id, which was [bug 201](bug-201-twin-machines.md).

## Test
- With whole anchors, `a_stream_is_revived_though_its_gateway_looked_dead_and_it_was_read_meanwhile`, and the two tests of exits beside it.
- In the gateway, `a_gateway_reports_an_exit_only_of_a_neighbour_whose_lock_is_free`.
- In the ledger, `a_gateway_holds_a_stream_from_the_moment_that_its_resume_is_answered` and `a_gateway_that_finds_a_stream_awaiting_revival_holds_it`.

Four tests of the presumption are gone with it, as is the half of a test of storage that used it. Three of them asked for the very loss that this bug is.

## Cost
A gateway's death goes unnoticed if nothing is left on its machine to see it, which is [bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md). That now includes
a machine that reboots and a container that is made anew. The link has two more messages, and the ledger's entry for a resume has another field. Anchors no longer connect to gateways.

## Independent check
The lock is no file, so permissions, symbolic links, cleaners and a private `/tmp` do not affect it, and a child does not inherit it past `exec`. By reading, the systemd units allow its socket, and the containers share the host's network.
A local user who takes a dead gateway's name can only keep its responses in progress. So can a system other than Linux, which has no locks. Those were not run.

With real processes, clients that had left a killed gateway got what they got before the fix, once the grace had passed: `cancelled` from a read, from the events and from a repeat of a response, and `stream_cancelled` from a chat's resume.
But a client that resumed a response by its id could lose the rest ([bug 200](bug-200-reader-is-not-a-holder.md)). The check also found [bug 202](bug-202-machine-never-identified.md).

The tests that are gone tested the presumption itself. An exit now takes the path of a release, which the remaining half of the test of storage covers.
`a_stream_is_not_revived_for_another_model` reaches its state another way, and asserts more than it did.
