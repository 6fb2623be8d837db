# Anthropic's Messages API

## The problem
Applications that are written for Anthropic's SDKs got 404, although vLLM and llama.cpp's server both take them.

## Options
| design | why, or why not |
|---|---|
| Rewrite the JSON as a chat completion, and rewrite its events on the way back | Errors would name fields that the client never sent, and a chat completion does not say which stop string ended it. Not built |
| Read the body into the same `ChatRequest`, and write events from the same `Reply` | Chosen. Anchors, cells, privacy and failover know nothing of it, and a test checks that both APIs send an anchor an equal `Chat` |

## Decisions
- **An event's id counts events, not tokens.** One token can stop a block, start the next and add to it, and a connection can break between any two of those.
  So a resume decodes the reply from its start, as every resume does, and drops the events that were seen. The first version counted those tokens as usage again; `Reply::replay` does not.
- **Errors are reshaped by a layer.** A wrong key or method is refused before any handler runs. The statuses stay as they are, since the transports go by them, so `overloaded_error` is 503 and not 529.
- **With no `thinking`, the model's default applies.** At Anthropic it means no thinking. But then the same conversation and seed would give a thinking model's clients different texts through the two APIs.
- **`budget_tokens` is not enforced.** That would put a new rule on the token path, and a new field in the `Chat` by whose digest stored replies are found. It chooses an effort.
- **A last message from the assistant is refused.** It asks for that message to be continued, which `Chat` cannot express. Beginning a new turn would be a wrong answer with no sign of it.

## Time
Medians of five requests for one token, from the stand-in at `--cost fast`, in a development build on an overloaded machine.

| conversation | message, ms | chat completion, ms | count, ms |
|---|---|---|---|
| 1 turn | 27 | 17 | 5 |
| 601 turns, 36 kB | 23 | 22 | 8 |
| 8,001 turns, 484 kB: beyond the context, so only counted | 54 | 53 | 57 |
| 726 kB: refused for its size | 4 | 4 | 3 |
