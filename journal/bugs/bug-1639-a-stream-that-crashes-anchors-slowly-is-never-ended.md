# Bug 1639: a stream that crashes anchors after a minute is never ended (open)

**Found by** an independent check of the manual against the code.

**How it shows.** A stream that crashes each of its owners only after a minute of tokens goes from anchor to anchor until it ends.

**Cause.** A minute of tokens under one owner clears its record of crashes (`TIME_TO_CLEAR` in `state/streams/crashes.rs`).

**Cure to try.** Keep a second count of crashes, which progress does not clear.

**Test.** `a_stream_that_kills_each_owner_after_a_minute_of_tokens_is_ended` is expected to fail.
