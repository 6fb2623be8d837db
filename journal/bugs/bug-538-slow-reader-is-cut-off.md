# Bug 538: a client that read slowly but steadily was cut off

## How it showed
An independent tester of the clients found it, with no fault. The official Python SDK took 4 to 10 tokens a second of a reply of 8,000 tokens with `top_logprobs: 20`, which is 5 to 13 KB a second.
The gateway closed the connection in mid-reply, in five runs of five. It should do that only to a client that reads nothing for 60 s.

## Cause
The limit measures how long a write waits. Linux reports a full socket as writable only when about a third of its send buffer has drained. The buffer grows to 4 MB, so that took such a reader more than 60 s.

## Fix
On every accepted connection, a write that waits is tried again each second, whatever the kernel reports. It succeeds as soon as the reader's machine has taken anything.

`TCP_NOTSENT_LOWAT` cured the tester's case too. It was not chosen because it shrinks the buffer, so that a reply which used to fit in it whole would come under the limit.

A gateway sees only what TCP tells it. A client's machine asks for more in steps, usually of 64 KB or more, so a client that takes less than a step in 60 s still looks like one that reads nothing.

## Test
`a_write_to_a_full_socket_goes_on_when_its_reader_has_taken_a_small_part` fails without the fix.
Its first version also failed with the fix, in 20 of 60 runs side by side. The reader's receive buffer had grown to a megabyte, and its kernel kept the window shut after the test had read 256 KiB, so nothing left the writer's socket.
The test now fixes that buffer at 64 KiB, and reads as much and waits as long as before. It passed 200 runs side by side, and failed all 10 without the fix.

## Cost
One system call a second for each connection whose buffer is full.

## Independent check
With real processes, the Python SDK got whole replies at 5 and 10 tokens a second. Readers that took nothing were cut off after 63 to 67 s.

A second tester confirmed with real sockets that the first version of the test was wrong, and that the present one is as strict.
