# Bug 75: a forced recovery paused replies for over 8.5 s

This is only partly fixed.

## How it showed
In an independent check at peak load, all three anchors lost power and two returned. After `draftmesh anchors recover`, replies
stayed paused for up to 9.3 s, against a limit of 8.5 s. Under half of all such losses passed the limit.

## Cause
Two anchors must prefill all text again. At the reference cost, 105,000 tokens each take 6.6 s, and the command takes up to a
second. A simulation of the same case showed two losses beyond that:
- The prefill took about 20 passes, which grew shorter towards the end. Each paid a pass's fixed cost, and decoded the streams that were ready.
- After a loss of power every anchor still counts as alive. Some streams went from one dead anchor to the next, were blamed for
  three crashes, and were then placed as suspects, one at a time.

## What was tried
- Streams that have moved are prefilled in as few passes as the limit on a pass allows. While they need over 2 s of prefill, that
  limit is 1 s and not 0.5 s.
- An orphan is not placed on an anchor that has not been heard from since two others restarted.

In the simulation, the longest pause from when the anchors served again fell from 7.59 to 7.38 s with the usual amount of text. With a
tenth more text it fell from 8.30 to 8.07 s, which is still too long once the command's time is added. The prefill alone then takes 7.3 s, so
no scheduling can keep the limit for every amount of text. That would take prefilling during the outage, from a ledger that
is not yet known to be the one that survives, or keeping KV blocks on disk. Neither was built.

With real processes, on a machine whose load was two to three times its cores, the check still failed: five of eight losses passed the
limit, by up to 1.6 s. The command itself took up to 2.1 s there. In one loss, one anchor had a quarter more text to prefill than
the other. The leader evens that out only to within a second, and the reason for the uneven start was not found.

## Test
`after_a_forced_recovery_replies_go_on_in_time` passes.
`after_a_forced_recovery_replies_with_more_text_than_usual_go_on_in_time` is expected to fail.

## Cost
While an anchor works off a large backlog of moved streams, the replies that already run there get a token only about once a second.

## Independent check
The passing test gave 7.27 s in each of three runs, and between 7.26 and 7.27 s with nine other seeds. By reading, the longer passes come only when
some reply pauses for over 2 s anyway.
