# Bug 1216: `up` exited if a port that it had chosen was taken

## How it showed
An independent check started several clusters on one host. One anchor could not listen at its port, and the error named a flag that `up` does not have.

## Cause
`up` reserved only the UDP port of each number. Until the node listened, the TCP port was free for any program, and for the kernel to give to an outgoing connection on a host with a wide range.

## Options
- **Hand each node its listening sockets.** That closes the gap, but a killed node's port would go on accepting connections, so a crash would look like a hang. A node's command in `cluster.json` could not be run by hand either.
- **Hold the port with `SO_REUSEPORT`.** The nodes would need that option too, and two that were given one address by mistake would share it in silence.

## Fix
On Linux `up` keeps each TCP port bound, without listening, for as long as it runs. Connections to it are refused as before, its node can listen there, and the kernel gives it to no one else.
Only a server that asks for that very number can still take it. If one does so during the start, `up` stops its nodes and begins again with other ports, up to four times.

## Test
`a_cluster_starts_although_a_port_is_taken_before_its_node_listens_there` and `a_reserved_port_cannot_become_the_source_of_a_connection`.
