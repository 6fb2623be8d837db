# Opening time, closing time and lost connections

**The problem.** A library's terminals all start in one minute, all stop in another, and lose their network together. A pause of 5 s in all peers [cost about 16 s of speed-up](when-peers-pay.md#a-pause-of-all-peers), and a peer that reconnected was a stranger.

`draftmesh rehearse --disrupt` now plays these events. Unless they say otherwise, figures are from one anchor with 133 clients and 800 peers, with one seed.

## The results
The figures below come from `draftmesh rehearse --disrupt`, in simulated time with one seed. One anchor had 133 streams and 800 terminals, at the reference cost and with no drafts of its own. No reply paused for as long as half a second.

| what happens to all terminals | what it costs |
|---|---|
| They join within a second. | The whole speed-up is there after 10 s. |
| They join over a minute. | Nine tenths of it are there 20 s after the first has joined. |
| They pause for 5 s. | 5 s of speed-up are lost. |
| Their network is down for 5 s. | 7 s of it are lost. |
| Their network is down for 20 s. | 25 s of it are lost. |
| They are switched off. | Replies go on at the speed that they have with no terminals. |

## Opening and closing needed no change
We expected the limit on reading to hold a crowd back, since one newcomer that leaves early makes every later one wait for up to 1,600 chats. But those waits are drawn from the size of the pool at the time, so the first peers draw short ones, and 133 streams need only the first.
With 20 peers that read a chat and reconnect, the whole speed-up was there within 30 s of the first peer's joining. Those 20 read 8 of 1,241 chats when the fleet joined over a minute, and 28 of 1,118 when it joined at once.

## A paused peer hung up on a healthy anchor
In a rehearsal a pause of 5 s cost 5 s, so the rest had to come from the sockets. A process that wakes finds its timers due before its runtime has polled its sockets. So a peer took its own pause for 3 s of silence from the anchor.
It now times the last 250 ms of that wait apart, and one pause cannot span both parts. Of 400 simulated peers on real sockets, 92 hung up after a pause of 5 s before that change, and one after it, which is the usual churn.
The machine was too busy for that run to time the speed-up.

## Keeping a reputation across connections
After 5 s without a network the peers really do hang up. They came back as strangers to an anchor that now doubted their join token, and took 50 s to recover. That cost about 35 s of speed-up, and it now costs 7.

| option | why it was or was not taken |
|---|---|
| A signed ticket that states the peer's standing, as for a failover. | It works at any anchor. But it can be copied to each of them while the first connection lives, and an old ticket clears whatever the peer has done since. It also needs a new message, which a terminal of release 0.3 would hang up on. |
| **A secret that the peer chooses, for a record that stays on the anchor.** | The record exists once, so a copy gains nothing, and it includes the evidence against the peer. The secret is an HTTP header, which older anchors ignore. But the peer must return to the same anchor. |

To get back there, a peer asks that anchor first and any other 300 ms later. An anchor that has died in silence therefore delays its peers by 300 ms more, after the 3 s that they take to notice.
A peer that loses two connections within a minute goes elsewhere, since the path may be at fault.

**A kept record would have let a spy read faster.** A proven peer could take a job, read the chat, reconnect and take the next. So a peer that drops a job returns through a trial, under the same limits as a stranger.
That rule is waived while all peers are silent together, which an anchor accepts once a minute.

## A very short reply
A newcomer cannot deliver a token to a reply of one, but it has read the chat all the same. Forgiving that trial would let a reader see every short chat, and [starting trials later](real-teams.md#what-failed-or-was-not-built) had failed before.
So the peer gets another trial at once, and the two waits are added. Its share of the chats over time is the same. A peer whose join token is doubted gets no such credit.

## A test that was too small
We tried to make the test of opening time quicker, with 33 clients in place of 100. It then found only 88% of the speed-up, and two other ways of measuring that small anchor found no more.
Over twelve seeds the first measure had a mean of 100% and a standard deviation of 10%, because a burst of prompts falls in other seconds in each run. So the test keeps its 100 clients.
