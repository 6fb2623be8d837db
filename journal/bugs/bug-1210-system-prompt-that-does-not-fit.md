# Bug 1210: a system prompt that did not fit the context was saved in silence

Its limit was 32 KiB, whatever the model. A prompt of 29 KB was saved, every patron was refused, and the dashboard said that all was well.

A check at the save alone would not be enough, since a later model may have a shorter context, and a save must work while no anchor can count tokens. So one function, in `admin/system_prompt.rs`, is used twice.
The save is refused if the prompt leaves under 128 tokens. The gateway's sampling loop asks again whenever the page's revision or the model has changed, and the status is then *degraded*, with the reason.

It costs one request to a tokenizer for each such change. Where the default cells serve several models, only one of them is asked.

Two browser tests used to save such a prompt to see what a patron is told. They now put the same system message into the patron's request, so the anchor gives the same refusal.
The new tests are "a system prompt that leaves no room to chat is refused with its length" and `the_status_says_that_a_saved_system_prompt_no_longer_fits_the_model`.
