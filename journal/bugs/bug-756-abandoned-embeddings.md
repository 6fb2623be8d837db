# Bug 756: abandoned embeddings were not in the daily totals

**Found by** an independent check of the limits.

**How it showed.** After a client timed out, the dashboard showed tokens for its key and the daily totals had none.

**Cause.** The totals were added to only after a request's last text.

**Fix.** Each text is counted in both places as soon as it is embedded.

**Cost, and what is left.** One more short lock for each text.

**Test.** `texts_that_were_embedded_before_a_client_hung_up_are_counted`, in `gateway`.
