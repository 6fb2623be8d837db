# Bug 1769: drafts cost tokens in a sudden overload

This bug is open. It was found by an independent check of release 0.4.

## How it shows
Requests kept arriving far faster than they could be admitted. The default made 7% fewer tokens than a cluster with no drafts, and its p99 was 8% longer. That was one run of each.

## Cause
It has not been traced, and the difference may be noise.

## The cure to try
First repeat the two runs in turn, at least three times each, on an idle machine. If the loss stays, compare the time that goes to drafts with the tokens that they bring.

## Test
There is none. A rehearsal refuses no request, so it cannot hold an overload at the limit of admission, and a real run cannot resolve 7% on a shared machine.
