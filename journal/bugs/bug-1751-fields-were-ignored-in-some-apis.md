# Bug 1751: fields of one API were ignored in the others

**Found by** independent checks of the API and of a record of requests under faults. [The template's variables](bug-1751-template-variables-do-not-override-the-effort.md) have an entry of their own.

**How it showed.** The Responses and Messages APIs continued a last message although `add_generation_prompt: true` asked for a new turn. They ignored `reuse_sources`, as Chat Completions did without the assistant's header.

**Cause.** Each API had its own list of refusals, and nothing compared the lists with the fields that the others read. One list still held values that had been harmless before messages could be continued.

**Rule and fix.** The manual has one table of every field and API, and tests hold the gateway to it. A value is harmless only if it describes what the request will do. These requests now get 400.
Making the table showed two more: `output_config` and `output_format` were ignored outside the Messages API, and `top_logprobs` inside it.

**Options that lost.** Honouring the fields everywhere would be a new feature, and would change the digests of replies that release 0.4 has stored.

**Cost.** A client that sent such a field must leave it out. A repeat of a reply that release 0.4 began still finds it.

**Tests.** `every_field_that_any_api_reads_is_in_the_table` and `each_api_does_with_each_field_what_the_table_says_and_a_repeat_cannot_change_it`.
