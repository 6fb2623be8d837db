# Bug 176: the first slow prompts of a few accounts delay everyone's tokenizing

This bug is open.

## How it showed
An independent check of [bug 129](bug-129-quick-prompts-hide-slow-ones.md) gave a real anchor a chat template that is slow on some short prompts. As four keys began to send those, another key's `/tokenize` took up to 1.9 s on a
busy machine, where it otherwise took 0.05 s. Four keys whose prompts stayed too quick to be marked held it at up to 0.25 s for as long as they liked. That breaks L15 in [the list](../docs/verdicts.md), by which no account waits for another's template.

## Cause
Short prompts share four threads, and an account is kept to the thread for slow ones only after one of its prompts has taken 0.2 s. Until then, two accounts can fill all four.

## What could fix it
A prompt's cost is not known before it is rendered, so no mark can come soon enough. Each account would need threads of its own, as it has for the trials of grammars. Each rendering takes a process with up to 32 MiB, so the anchor's
bound on memory would have to cover them all. That has not been tried.

## Test
`the_first_slow_prompts_of_a_few_accounts_do_not_delay_another_accounts` is expected to fail.
