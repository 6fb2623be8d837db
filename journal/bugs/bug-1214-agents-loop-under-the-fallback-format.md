# Bug 1214: agents looped under the fallback format for tools

**How it showed.** SmolLM2-1.7B-Instruct repeated its call after the result in 7 of 8 replies, and called a function for a greeting. With `tool_choice` set to `none`, it invented another result.

**Cause.** The prompt said how to call a function, and never that the model may answer without one.

**Options.** The table gives that model's probability of beginning a call after one result, at temperature 1. Every option has the sentences "Call a function only if you need its result. Otherwise, answer in plain words."

| also added | the result answers the question | a second call is needed |
|---|---|---|
| nothing | 0.045 | 0.174 |
| to the system prompt: use a result, and do not repeat the call | 0.142 | 0.576 |
| after the result: answer now, unless another call is needed | 0.086 | 0.120 |
| after the result: answer now | 0.063 | 0.051 |

**Fix.** Version 2 of prompts takes the first row, which repeats least and does not tell a larger model to stop after one call. The model then begins a call for a greeting with probability 0.009, and for a question that
needs one with 0.58. If no tool is offered any more, the last result is also followed by the request to answer.

**Cost.** Each prompt with tools is about 17 tokens longer. Only one model and one tool were tried, and this model rarely makes a second call that it needs.

**Test.** `the_fallback_format_tells_the_model_that_it_may_answer`, in `chat-template`.
