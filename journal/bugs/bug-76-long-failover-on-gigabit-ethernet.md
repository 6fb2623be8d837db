# Bug 76: on Gigabit Ethernet, one anchor's loss paused replies for about 2 s

## How it showed
In an independent check at peak load with `link-gbit = 0.8`, killing one anchor paused replies for 1.7 to 2.5 s. The promise is 1 s.

## Cause
Such a link carries about 760 tokens of an 8B model's KV cache a second, and an anchor makes several thousand. So the standbys had
few of the blocks, and had to prefill the rest after the crash. That alone takes over a second, in whatever order the blocks were sent.

## Fix
A standby has each stream's text in its replica of the ledger, so it can compute the blocks that the link does not bring
(`speculation/src/engine/standby_prefill.rs`). It runs the text like a private prompt, throws the token away, and leaves the blocks
in its prefix cache. It does so only if the link is slower than a third of its speed of prefill, and only while what it lacks of some anchor's
streams would take over 0.2 s to prefill. It then tells the ledger that the stream is mirrored. Without that, the leader moved such streams
on to an anchor that had nothing of them.

In a simulation with 400 streams the longest pause is 0.68 s, against 1.85 s before and 0.62 s at 25 Gbit/s. With real
processes, one run of the same check gave 0.48 s.

A standby that has run too few passes to know its own speed does not yet prefill, and `--link-gbit 0` turns this off along with mirroring.

## Test
`on_gigabit_ethernet_one_anchors_crash_pauses_replies_for_under_a_second`, with
`on_a_fast_network_one_anchors_crash_pauses_replies_for_under_a_second` as its control, and
`what_a_standby_has_prefilled_is_erased_with_its_stream`.

## Cost
On a slow link under load, most tokens are computed twice. In the simulation, 400 streams reached their 150th token after 10.3 s at
0.8 Gbit/s, against 8.0 s at 25 Gbit/s. The blocks also take room in the prefix cache. At the reference cost nothing changes above about 5.5 Gbit/s.
The ledger now believes a standby, as well as the owner, that a stream is mirrored.

## Independent check
Two faults were found by reading, and mended. A standby's prefill kept KV blocks that an admitted stream was waiting for, and now gives way
(`a_standbys_prefill_gives_up_its_room_to_a_stream_that_moves_here`). It could also run a text that had just crashed its owner, and now waits until the
new owner has made a token (`no_standby_runs_a_text_that_may_have_crashed_an_anchor_until_its_new_owner_has`).
