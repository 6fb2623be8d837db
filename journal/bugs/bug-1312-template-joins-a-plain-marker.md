# Bug 1312: a template could join a user's text into a plain marker

**How it showed.** A template that deletes `/no_think` from messages turned a user's `[/IN/no_thinkST]` into `[/INST]`. The fix for [bug 1310](bug-1310-users-can-spell-markers.md) looked for plain tags before rendering, and so missed it.

The same order had a second fault. If any added token began with `<`, a mark was put after each such bracket of a user's first. The fallback format for tools then no longer recognised its own tags, and a tool's result could spell `<tool_response>`.

**Fix.** Both kinds of marker now follow one rule. Each bracket of a user's or a tool's is marked before rendering, and the rendered prompt is examined at each mark. If a plain tag begins there, it gets a space.
The fallback format's tags count as plain tags in any chat that has tools or their results, unless they are added tokens. Only version 2 of prompts changes.

**Options that lost.** A space after every bracket would change ordinary code and HTML. Refusing templates that edit messages would refuse SmolLM3's.

**Cost.** A user's `<tool_call>` gets its space even if the model's own format for calls does not use that tag.

**Tests.** `a_template_that_deletes_part_of_a_message_cannot_join_it_into_a_plain_tag` and `the_fallback_formats_tags_are_protected_although_another_tag_is_an_added_token`.
