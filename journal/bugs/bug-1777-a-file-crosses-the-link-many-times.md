# Bug 1777: a draft model crosses a branch's link many times

This bug is open. It was found by an independent check of terminals and downloads.

## How it shows
- With a slow shared folder or cache, one terminal fetched up to 7.8 copies.
- After the link was down for 5 s, a branch downloaded from three anchors at once, and fetched up to four copies. That probably explains bug 1657, in which a run with faults fetched 2.7.
- All twenty terminals of a branch fetched a further model, where eight should.

A folder that was mounted late also cost one copy for each terminal. That form is fixed, since each write now makes its subfolder.

## Cause
- The anchor sends without flow control, and the terminal drops what it has no room for and asks again.
- A terminal that has reached another anchor stays with it, as in [bug 1580](bug-1580-terminals-stay-with-another-anchor.md).
- The anchor that directs a branch counts the holders of a file among its own peers only.

## The cure to try
Send only what the terminal has room for. Send a terminal back to its branch's anchor once that can be reached. Count a download against the pool that the terminal has joined.

## Test
`a_file_crosses_the_link_once_although_the_terminals_disk_is_slow` is expected to fail. Bug 1580's test covers the cause of the second form. The third has no test yet.
