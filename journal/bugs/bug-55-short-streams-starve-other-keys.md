# Bug 55: one key's short streams got another key refused, or kept it waiting

## How it showed
With a slow model, one key kept 960 short streams coming. Another key that asked once a second waited up to 15 s for a first token, and 10 of its 24 requests got 429.

## Cause
Admission assumes that an anchor shares prefill between accounts. The scheduler served prompts by deadline, and a deadline depended only on the prompt's own length.
So hundreds of tiny prompts were all due before the other key's. Its prompts piled up, and admission then refused it for what looked like its own backlog.

## Fix
A prompt's deadline now allows for its account's other waiting prompts: for each of them, at most as many tokens as the prompt has itself. A flood's deadlines are
thus spread over the time that the flood needs, and another account's prompt is due before nearly all of them. A short prompt still overtakes a long one of its own account.

That alone left 3 of 24 requests refused, since a flood that also fills the passes with decoding falls behind even those deadlines. So accounts also take turns: every
account's first prompt is served before any account's second. None of the 24 was then refused, and the longest wait was 6.9 s.

## Test
`a_flood_of_short_prompts_delays_another_accounts_by_about_as_much_as_it_needs_itself` and
`a_flood_that_is_overdue_still_takes_turns_with_another_account`.

## Independent check
The case was run again with seven times as many runnable threads as cores. No request was refused, and the longest wait was 7.0 s. A flood that is spread over many patrons' addresses was not tried.
