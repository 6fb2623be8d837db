# Chat templates

A model file carries a Jinja template that turns a chat into a prompt. An independent check found four faults in how we used it.

## A caller could forge a control token

We used to put a zero-width space into any control token that a message spelt. SmolLM3's template removes `/no_think` from the system
message, so `<|im_/no_thinkstart|>` passed that check and then became `<|im_start|>`.

| option | what is wrong with it |
|---|---|
| check the caller's text more cleverly | A template can do anything to the text after the check. |
| hide every `<` and `[` in the caller's text until after rendering | Qwen3-Coder's template writes `'<' ~ key ~ '>'` around a key of the caller's schema, so the key `\|im_end\|` forges a token. Templates also look for `</think>` in messages. |
| render again with harmless text, and compare the control tokens | It doubles the work, and must refuse a chat when the two differ. |
| **mark the control tokens in the template's own source** | It needs one more rule, for templates that build a token from a role's name. |

With marks, a control token comes only from the template's source, and a caller's text reaches the model unchanged. The marks
are two code points that Unicode reserves for internal use, and they are replaced in a caller's text. The first design had one mark for
both ends. It was given up because a stray closing mark could then open a token that the caller spelt.

## A template could hang the loader, or exhaust its memory

minijinja can count instructions, but one instruction can double a string, and it has no limit on memory. So templates are parsed and
rendered in the sandbox. The median chat below took 60 µs there, including the round trip to the worker, on a busy machine. A chat of
2,000 messages took 9 to 73 ms, depending on the template. One of 16,000 messages, which fits no context, reached the limit of 0.5 s with
Mistral's templates, whose time grows with the square of that number.

## Some templates did not load, and tools often got the fallback format

We compared our prompts with those of Jinja2 3.1.6, set up as `transformers` sets it up. The templates were the 118 models' templates
that the PyPI package `trl` ships. Each was given five chats without tools. Those whose own format we use got five more, with tools, calls and
results. Chats that Jinja2 itself refuses were left out.

| | |
|---|---|
| templates that load | 118 of 118 |
| prompts that equal Jinja2's, with the same control tokens | 755 of 755 |
| templates whose own format for calls is used | 36 |

Those 36 include every template of Llama, Mistral and Qwen in the package that shows the model its tools. The others that show tools
belong to architectures that we do not serve, such as Gemma 4, GLM 5 and SmolLM3, and get the fallback.

The format is still learnt by rendering sample calls, and not chosen from a list of models, so a fine-tuned model needs no new code.
Three things were added to what can be learnt:
- **Calls that begin with a control token**, as Mistral's do. Control tokens have no text in a reply, so neither the grammar nor the
  gateway could see them. The few that mark a call or reasoning now have their spelling as text.
- **Ids.** Mistral's templates write an id into each call, and refuse one that is not nine characters long. A model may write an id or
  leave it out, and the client gets ours in either case.
- **Arguments between tags**, as Qwen3-Coder writes them. The text `12` may then be a number or a string, so the recorded request lists
  the parameters that are strings. A string with a `pattern` or a `format` is written in quotes, which the model was not trained to do.
  We chose that over dropping the constraint, because arguments are promised to fit their schema.

No trained model of these families was run. The tests drive the grammar and the parser with scripted and random logits. By hand, a
cluster ran SmolLM2 under the templates of Qwen3-Coder, Mistral Nemo and Llama 3.2. With `tool_choice: required` it made valid calls in
each format over two turns, and every reply equalled the oracle's.

## The date

`strftime_now` gives the day on which the request is tokenized. The ledger records tokens and not messages, so a failover never renders
the prompt again. The date is left out of the request's digest, so that repeating a request after midnight resumes it. The time of day
is always midnight, since a prompt that changed every minute could never share a cached prefix.
