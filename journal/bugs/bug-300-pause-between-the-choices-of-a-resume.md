# Bug 300: a resume with several choices lost its reply if its gateway was paused before it had asked for them all

It is left from [bug 81](bug-81-pause-before-the-answer.md), and was found by reading the code for [bug 230](bug-230-late-resume-at-the-same-gateway.md).

## How it showed
A client repeated a request with `n` above 1, within the grace. Its gateway was paused for longer than the grace while it waited for the answer about the first choice.
That choice was revived, but the others were given up, so the client got `stream_cancelled`.

## Cause
A gateway asks for the other choices only when it has the first, and each request counted for its own stream alone. The ledger had not heard that the others were wanted, the gateway was free to release them,
and its requests for them began after the pause and knew nothing of it.

## Fix
In the ledger, a resume of one choice holds all of them for its gateway, and starts their grace again. In the gateway, one wait covers the whole completion (`upstream/openings.rs`).
No choice is released while it lasts, and a pause or a broken link during it counts for every choice.

## Test
`a_repeat_with_two_choices_gets_both_although_its_gateway_is_paused_before_the_first_answer`, in the gateway, fails without the fix. `a_resume_of_one_choice_holds_the_others_and_starts_their_grace_again` is in the ledger.

## Cost
A resume in the log now affects the other choices too, so the ledger's version changes.

## Independent check
With real processes and `--grace 3s`, a repeat with three choices was sent just before a pause of 9 s. Before the fix it got `stream_cancelled` after about 150 of each choice's 900 tokens.
With the fix all three came whole, and equalled the oracle's.
