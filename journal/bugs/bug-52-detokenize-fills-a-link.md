# Bug 52: `/detokenize` filled a gateway's link to an anchor

## How it showed
In an independent check with a real vocabulary, one key sent bodies of 32 KB whose answers were 430 KB each, over a link of
1 Gbit/s. Other callers' first tokens took up to 1.91 s.

## Cause
The tokenizer's answers were not counted as traffic, and an anchor sent every answer that was ready before any token.

## Fix
The answers of `/detokenize` and `/tokenize` are charged, by their real size, to the account's traffic and memory. An account
has at most 16 in flight, and each keeps its place until it has been paid for, even if the client hangs up. An anchor delivers the
tokens that are ready before each answer. Under the same attack, the slowest first token took 0.02 s.

## Test
`large_answers_of_the_tokenizer_come_only_at_their_keys_traffic`. The order in which an anchor sends has no test of its own.

## Cost
A key's requests to the tokenizer wait once it has 16 in flight or has used its traffic, and get 503 after 10 s.

## Independent check
While one address kept the tokenizer busy with prompts that took 0.6 s each, another caller's `/tokenize` took at most 0.04 s. Four addresses that
mixed cheap prompts with such costly ones delayed it by 1.4 s, which is [bug 129](bug-129-quick-prompts-hide-slow-ones.md).
