# Bugs 1217 and 1218: Private after a change of system prompt, and small faults of the pages

## Bug 1217
Private erases the open stream, and starts a private one with the same seed, which must repeat what has been shown. After a change of the system prompt it cannot, and the page ended the reply with an error.

Keeping the old prompt would need the gateway to remember earlier revisions. Continuing from the shown text would give a reply that no request names, and so no resume could find again.
The page now drops the part that it has shown, reads the private stream from its start, and says why. It does that only after Private, which the patron pressed. A reply that lapsed and then differs still ends where it was.

The test is "Private starts a reply again if the system prompt has changed since it began".

## Bug 1218
| fault | cure |
|---|---|
| Private showed "Reconnecting" | It has a text of its own. |
| Escape during an edit stopped the reply | It cancels the edit. |
| A cell that is down showed no anchors | The overview has the addresses from the layout, and the dashboard lists them as unreachable. |
| A paused dashboard listed a revoked key | The keys are read again after each change. |
| The last operator key's refusal asked for what the dashboard cannot do | It names the command. |
| "All 2 cells", "1 ended streams" | "Both cells", "1 ended stream". |
