# Bug 644: `cells add` of two clusters added one

## How it showed
It was a known issue of version 0.2. An independent check of the cells saw the command succeed.

## Cause
The directory took whichever address answered first.

## Fix
Each other address must be one that this cluster lists, or must answer as the same cluster.

## Cost
An anchor that is down must be left out, unless it is named as its cluster lists it.

## Test
`the_addresses_of_two_clusters_add_neither`.
