# Thinking models: the default limit, and `chat_template_kwargs`

**Problem.** A request with no `max_tokens` got 1,024 tokens, which a thinking model can spend before its answer begins. Clients also turn thinking off with `chat_template_kwargs`, which was refused.

**The limit.** A reply that may begin with reasoning gets 8,192 tokens. That is a [recorded setting](recorded-settings.md), so it begins once every server has it.

| option | why not |
|---|---|
| the whole context | Admission reserves KV cache for a reply's limit. With SmolLM3, the default 4 GiB and a context of 65,536, an anchor would admit two such replies, where it now admits about 13. |
| 8,192 for every model | It would cut what an anchor admits by up to eight times, for replies that rarely need it. |
| not counting reasoning | A reply's reservation would have no bound. |

Only the anchor that renders the prompt knows whether a reply may reason. So a gateway reserves its memory for 1,024 tokens, and adds the rest when the stream has opened. Reserving for 8,192 at once would have made
it refuse some requests to other models that it serves today.

**The arguments** travel with a chat's details, since a chat's own encoding is frozen. A request's digest therefore covers them, and they are refused until version 2 of prompts is in force. Their text cannot become a control token.
A chat under the operator's system prompt may not have any, since SmolLM3's template, for one, writes some of its variables into the system turn.
