# Cells at scale

## What only more machines can answer
One machine of 32 cores holds about 30 sleeping anchors with their clients and peers. It leaves these questions open:

- Does a cell's work stay the same in a service of twenty? Every gateway links to every anchor, and the directory asks each for its peers, so some costs grow with the whole.
- Do fifteen gateways, which each see only their own requests, keep twenty cells evenly loaded? The p99 belongs to the busiest.
- When a site is lost at the peak, twenty ledgers and the directory hold elections at once, and 16,000 peers vanish. Is any reply lost, and how long is the longest pause?

Thirty anchors with their 12,000 peers used up those 32 cores, so that size needs more machines too. A first run on 22 machines only rehearses the commands for that.
