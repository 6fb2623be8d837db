# Bug 2023: two clients that read one finished reply could get it without its summary

**Found by** an independent check of the clients' record, with no fault.

**How it showed.** Several clients kept fetching one response from one gateway. One reading in a few hundred had null for `completed_at` and `max_output_tokens`, and 0 cached tokens.

**Cause.** An anchor sends a reply's summary just before its last tokens, and two anchors send each reply. The gateway dropped the second summary if no one was reading at that instant. A reader who began before the tokens arrived was then ended by them.

**Rule.** A reply's end and its summary are applied as one.

**Fix.** A link's summaries are kept until its next tokens, and are applied with them.

**Test.** `a_reader_that_begins_between_a_summary_and_its_tokens_gets_both`.
