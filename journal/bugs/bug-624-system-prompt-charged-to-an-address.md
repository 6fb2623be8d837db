# Bug 624: an address was charged for the operator's system prompt

It was listed as a known issue of 0.2. On a slow model, the second patron at an address got 429 while a long system prompt was first prefilled.

## Cause
`check_address_share` counted all the prefill that an address's requests brought, [whoever wrote the text](../ending-a-chat.md).

## Fix
An account's waiting and recent prefill now leave out the operator's prompt. An anchor's own totals still include it, so placement sees the work.

## Cost
None was found. A patron cannot make the prompt be prefilled again, since a request with a `cache_salt` does not share it and is charged for all of it.

## Test
`an_address_is_charged_for_its_own_text_whatever_the_length_of_the_system_prompt` and `the_first_prefill_of_a_long_system_prompt_gets_no_patron_refused` fail without the fix.
