# Bug 624 (open): an address is charged for the operator's system prompt

The first prefill of a long system prompt is charged to the first patrons' address, so others there get 429 until it is cached. It was listed as a known issue of 0.2.

`check_address_share` counts all the prefill that an address's requests bring, [whoever wrote the text](../ending-a-chat.md). No fix has been tried since it was listed.

**Test.** `the_first_prefill_of_a_long_system_prompt_gets_no_patron_refused` is expected to fail.
