# Bug 772: a stale anchor calls a valid token revoked, and the terminal exits

**Found by** an independent check of the terminals.

**How it showed.** A token was added while an anchor was down, and that anchor returned without reaching the others. A terminal that was given only its address exited, although it was joined to another.

**Cause.** The anchor judged by an old keyring, and the terminal left the addresses in its cache out of "every anchor".

**Fix.** An anchor calls a token wrong only after a confirmation that began after the peer asked. A terminal gives up only when every address that it knows has refused it.

**Cost.** A wrong token waits up to a quarter of a second for its refusal. A revoked terminal that remembers a dead address keeps asking every few seconds, and does not exit.

**Test.** `an_anchor_that_missed_a_new_token_sends_its_terminals_on_to_those_that_serve`.
