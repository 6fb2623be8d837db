# Bug 1787: clients hang after a cut of a minute (open)

**Found by** an independent check of the network.

**How it shows.** Packets between a gateway and its clients are lost for about a minute. The clients never get the rest of their replies, and may get no error. Even a reply that survives can go on 50 s after the network has healed (bug 1631).

**Cause.** The gateway closes a socket that has taken no byte for 60 s. That is meant for slow readers, but lost packets have the same effect. TCP doubles its wait after each loss, which nearly doubles the cut.

**Cure to try.** Count only the time for which the client's window is shut, and cap the wait between retransmissions.

**Test.** `a_client_gets_its_whole_reply_although_its_packets_were_lost_for_over_a_minute`, expected to fail. It uses a real socket and a paused clock, so it does not show the kernel's growing wait, which takes real minutes.
