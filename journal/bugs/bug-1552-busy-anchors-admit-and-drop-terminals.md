# Bug 1552: busy anchors admit and drop terminals without end

This bug is open. It was first seen after [the loss of a site](../a-state.md#the-loss-of-a-site), and an independent check of the network reproduced it on one machine.

## How it shows
Three busy anchors with two cores each kept only 100 to 450 of 2,400 terminals, and sometimes lost most of 600. With five cores each, all 2,400 joined within 10 s.

Bug 1632 was seen in the first of those runs, and has not been traced: an anchor was evicted four times after its site had returned.

## Cause
`anchor/src/peers/processor_share.rs` admits connections whenever it has any credit, even if the joined peers already use their whole share. It must then drop some. They dial again, and their handshakes probably keep it in debt.

## The cure to try
Admit a terminal only while the joined peers' cost leaves room, and tell the others when to come back.

## Test
`an_anchor_on_two_busy_cores_admits_only_the_terminals_that_it_can_keep` is expected to fail. It runs the real budget against a model of the terminals' cost. That shows the endless admitting and dropping, but not how few stay on real processes.
