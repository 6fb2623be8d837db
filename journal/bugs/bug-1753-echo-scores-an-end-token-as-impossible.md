# Bug 1753: `echo` scored an end token as impossible

**Found by** an independent check of the API.

**How it showed.** `<|endoftext|>` in an echoed prompt had the log probability -9999, which ruined any evaluation that covered it.

**Cause.** A model's end tokens are merged into one, and some tokens suppressed, before anything reads the logits.

**Rule and fix.** Log probabilities are taken from the pass's own row of scores. Drawn tokens are scored in the same way, so that echoing a reply gives its numbers again. A request records which way it is scored, so a reply that began earlier keeps its numbers through a failover.

**Options that lost.** Moving the merge into the sampler would change every model's fingerprint.

**Cost.** Log probabilities change slightly where a second end token is likely.

**Tests.** `an_echoed_end_token_gets_its_own_log_probability`.
