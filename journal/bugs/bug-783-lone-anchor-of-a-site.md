# Bug 783: the loss of an anchor that was alone on its site paused replies for longer

An independent review of the promises found that this fault was allowed 8 s, where any other anchor's loss is allowed 1 to 3 s. With 424 streams on three anchors, the simulated pause was under 3 s, but over 1.

## Cause
KV blocks never cross sites, so that anchor's streams had no standby, and the others had to prefill them again.

## Fix
Such a stream now has a standby on another site, which prefills its text as it runs, as one on a slow link does ([bug 76](bug-76-long-failover-on-gigabit-ethernet.md)). Its owner is not told of that standby, so no block crosses sites.
This needs ledger version 21, since an earlier release would send the blocks.

## Cost
Most of such an anchor's tokens are computed twice. Bug 76 measured that for a whole cluster at the peak: 400 streams reached their 150th token after 10.3 s, against 8.0 s. It was not measured again.
`--link-gbit 0` turns it off, as it does mirroring.

## Test
`the_crash_of_an_anchor_that_is_alone_on_its_site_pauses_replies_for_under_a_second` fails without the fix. It also checks that no block was sent.
