# Every message reaches the prompt

## The problem
A chat template is a program that a model's publisher wrote for the chats that they had in mind. Given any other, it may refuse, or silently leave a message out. Up to version 2 of prompts, only a refusal was noticed, and its one remedy made every system message the user's.
That gave bugs [1718](bugs/bug-1718-a-patron-removes-the-system-prompt.md), [1741](bugs/bug-1741-a-second-system-message-unmakes-the-first.md) and [1742](bugs/bug-1742-gemma-4-never-sees-a-result.md).

## The rule
After rendering, every message is in the prompt under its role, or the chat is refused with the cause. A chat is tried as it stands and then in other shapes, from the smallest change to the largest. [The manual](../docs/reproducing.md#chat-templates) lists them.

## How to tell that a message is there
| option | why it lost, or won |
|---|---|
| Search the prompt for each text | Templates trim, quote and escape texts, and a patron can repeat the system prompt in a question. |
| Put an invisible mark into each message | Templates test how a text begins and ends, so the mark would change real prompts. |
| Write rules for each family | It was done for gpt-oss, and missed the next family. It also does nothing for `--chat-template`. |
| **Render an outline (chosen)** | A second chat has the same shape, and a label in place of each text. The real prompt is untouched, so an ordinary chat's is still exactly that of `transformers`. |

The outline cannot see a template that drops a message because of its words. The published ones do that only to take reasoning out of earlier replies, which is intended.

Roles are judged by exchanging them. If a system message renders exactly as a user's or the assistant's would, the template has no place for one there. Sample chats settle that when the model is loaded. An opening message of the assistant's is tested in each chat that has one, since Llama 3.1 takes it for the question only when there are tools.

A first version took a template that writes no roles at all for one that mistakes system messages, and joined them to the question. The comparison with llama.cpp's tokens caught that.

## Checked
58 published templates, of Gemma, gpt-oss, Llama 3, Mistral, Qwen, SmolLM, TinyLlama, Phi and DeepSeek's distillations, were each given 30 shapes of chat, with and without tools. They were the copies in the `chat_templates` folder of Hugging Face's TRL. Ministral 3 and Granite 3.3 were stood in for by short templates with the same rules.
No chat was refused, and every text and every call was in its prompt. Plain chats, continued replies and ordinary rounds of calls had the prompts of version 2, except with Mistral 7B and Nemo, where version 2 lost the system prompt.

The check found two faults that no one had reported. Llama 3.1 and Mistral 7B drop what is said beside a call, and gpt-oss drops it once an answer follows. That text is now a message of its own.

## What it costs
Each chat is rendered twice. These are medians of 101 renderings of a chat of 20 short messages, in the sandbox, in a development build on a machine with more work than cores.

| template | version 2, ms | version 3, ms |
|---|---|---|
| SmolLM2 | 0.10 | 0.21 |
| SmolLM3 | 0.12 | 0.28 |
| gpt-oss | 0.19 | 0.41 |
| Gemma 4 | 0.43 | 0.89 |
| Qwen 3.8 | 0.46 | 0.86 |

Loading a template takes 10 to 50 ms, with about 20 more samples than before. A chat that the template refuses in every shape is tried in at most 14, against 5 before.
