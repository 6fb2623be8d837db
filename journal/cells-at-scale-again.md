# Cells at scale, again

## What the first run's records show
[The first run](cells-at-scale.md) missed its targets for an anchor's traffic and for the speed-up at p99. We suspected that streams or peers were spread unevenly over the cells. They were not. With no peers every anchor had 122 to 140 streams,
and all twenty leaders sent 27.4 to 29.4 Mbit/s. The one cell that they were compared with had its leader on a slow machine, which used 3.3 of its four cores where theirs used 2.3 to 2.9.
One small unevenness was real: the first anchor of each site sent all of that site's backups. That is mended.

## What only more machines can answer
Sixty sleeping anchors already overload one machine, so that it cannot tell a slow lease from a slow host. The questions are:

- Do 30 and 120 anchors keep 95% of the speed-up of three on the same machines? One cluster of three gave 1.20 and 1.35, so this needs several side by side. The comparison of traffic likewise needs more than one lone cell.
- What do sites add to a first token at the peak, [with fewer round trips](nearest-site.md)?
- With limits on every key and on the join token, do quotas hold in sum, and is anything within its limit refused?
- Do the usage totals of twenty cells equal what clients received? How long do they and a list of 48,000 terminals take?
- Is any reply lost when a site is cut off, now that gateways prefer their own site?
