# Bug 315: late reads of many streams could shut out a gateway's other callers

It was left from [bug 271](bug-271-late-reads-fill-a-link.md). No token was wrong or lost.

## How it showed
With whole anchors, a silent gateway held 520 abandoned streams, and each was read four times through another gateway. A new request through that gateway was refused as unavailable.
A flood of such reads through a real gateway, with one key, did not show it.

## Cause
Each read waits for a second for the report of an exit. The limit on those waits was for each stream, and an anchor lets a gateway have only 2,048 requests unanswered.

## Fix
At most 1,024 requests wait at an anchor, whatever their streams. One account may have [half of those places](bug-342-one-key-takes-every-wait.md). Further requests are refused as unavailable, and their gateway asks again for up to 4 s.

## Test
`nor_do_late_reads_of_many_streams` failed without the fix.

## Cost
During such a flood, a late read of a silent gateway's stream may get 503 in place of `stream_cancelled`. No format has changed.

## Independent check
The test fails with the limit switched off. With real processes, one key kept up to 4,000 late repeats open, and each of another key's new requests got 200.
But one account could take every place, which was [bug 342](bug-342-one-key-takes-every-wait.md).
