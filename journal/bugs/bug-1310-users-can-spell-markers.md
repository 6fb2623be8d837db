# Bug 1310: a user's text could forge a tool's result

**How it showed.** Only control tokens were protected. A user who wrote Qwen's `<tool_response>` got the same tokens as a real result.

**Fix.** Under version 2 of prompts, a character that the chat does not hold follows each opening bracket in users' and tools' text and in names, and the rendered prompt is cut there. No added token that is a tag may span
a cut, so the text is kept and is tokenized as ordinary text, whatever the template deletes or joins. A tag that the template or the fallback format writes as plain text has no other spelling in tokens, so it gets a space after its bracket.

**Options that lost.** Protecting every added token would change ordinary prompts, since Gemma's include runs of spaces and HTML's elements. Marking these tags in the template's source, as control tokens are, would break templates that
look for `</think>` in the assistant's text.

**Cost, and what is left.** Such a prompt differs from that of `transformers`. An added token that could be an HTML element is protected only if the template writes it. A plain tag was looked for before rendering, which was
[bug 1312](bug-1312-template-joins-a-plain-marker.md).

**Tests.** `a_user_cannot_write_an_added_token_that_is_a_marker_and_loses_none_of_its_text` in `hub`, and two in `chat-template`'s `templates/messages.rs`.
