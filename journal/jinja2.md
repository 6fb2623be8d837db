# Rendering templates as Jinja2 does

## The problem
At 5c974819, any error in a chat template counted as the template's refusal of that chat. The chat was then joined into
one user turn, in silence. A template that called `rsplit` on an assistant's turn gave exactly the log probabilities of the
joined chat. A template that Notepad had saved gave other tokens than the same file with line feeds. An empty template
loaded, and every chat got the same prompt. Two code points in a message, U+FDD0 and U+FDD1, became U+FFFD.

## Errors and refusals
`raise_exception` now attaches a cause of its own type to its error, and only that cause leads to another shape of the chat.
Any other error reaches the caller with minijinja's message. An error on a plain sample chat stops the model from loading.
An error on a sample with tools refuses only chats that have tools, since the rest of such a template may be sound.

A gentler answer to a refusal would merge the system message into the first question, and keep the turns. That was not done,
because it would change the text and the fingerprint of every model whose template refuses a system message.

## How far minijinja is from Jinja2
241 short templates were rendered by Jinja2 3.1.6, with the settings of `transformers`, and by minijinja.

| | templates that differ |
|---|---|
| minijinja 3.1 with its `pycompat` methods | 88 |
| with `src/python/` | 18 |

minijinja 2.24 was not counted. It has no tuples, and its `find` counts bytes, so the crate was upgraded first. Our code adds only
what 3.1 lacks or answers differently: some thirty string methods, keyword arguments, `repr`, and eight filters. The cases that
agree are a test (`tests/templates/jinja2.jsonl`).

The 18 that remain are in the language itself, where minijinja has no hook:
- Six fail with an error: `%` on a string, `varargs`, `cycler` with several arguments, `is callable`, and `pprint`.
- Four succeed where Jinja2 fails, such as a loop over `none`.
- Eight give other text: `~` with a float below 1e-4 or from 1e16, the escapes `\U`, `\N`, `\a`, `\v` and `\/` in a literal, `+` on a
  string that is marked safe, `loop.revindex` over a string, the truth of an empty `select`, and a dictionary's method
  that is named but not called.

Rewriting the source from its syntax tree could cure `~` and `%`. It needs minijinja's unstable interface, and [was done later](bugs/bug-663-jinja2-differences.md).

## Marks that the chat does not hold
Control tokens in a template's source are put between two marks, so that a caller's text cannot spell one. Replacing those two
characters in the caller's text kept that safe, and changed the text. Two cures were considered:
- Give the caller's characters stand-ins, and put them back afterwards. A template that escapes its text, as
  `tojson(ensure_ascii=true)` does, would then print the stand-in's number.
- Mark the template with two other characters, for that chat only. The caller's text is never touched. It costs one more parse of
  the template, and only for chats that hold a mark. This was chosen.
