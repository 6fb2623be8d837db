# Bug 1639: a stream that crashes anchors after a minute is never ended (open)

**Found by** an independent check of the manual against the code.

**How it shows.** A stream that crashes each of its owners only after a minute of tokens goes from anchor to anchor until it ends.

**Cause.** A minute of tokens under one owner clears its record of crashes (`TIME_TO_CLEAR` in `state/streams/crashes.rs`).

**Cure to try.** Keep a second count of crashes, which progress does not clear.

**Test.** None yet. It takes over half an hour of the ledger's time, so it belongs with the tests in `crashing_streams.rs`.
