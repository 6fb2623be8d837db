# Bug 783: the loss of an anchor that is alone on its site pauses replies for longer (open)

## How it showed
An independent review of the promises found that this fault is allowed 8 s, where any other anchor's loss is allowed 1 to 3 s.

## Cause
KV blocks never cross sites, so that anchor's streams have no standby, and the others must prefill them again.

## What was tried
The fault was simulated with 424 streams of about 480 tokens on three anchors, at the reference cost. The pause was under 3 s. The two survivors have about 68,000 tokens to prefill, which should take well over 1 s. No cure was built. Mirroring across sites would break the promise that blocks stay on their site, and needs far more bandwidth between sites than tokens do. A standby on another site could prefill each stream as it runs, but that doubles the cluster's prefill, and needs measuring first.

## Test
`the_crash_of_an_anchor_that_is_alone_on_its_site_pauses_replies_for_under_a_second` is expected to fail.
