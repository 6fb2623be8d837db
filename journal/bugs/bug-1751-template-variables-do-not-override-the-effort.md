# Bug 1751: a template's variables did not override the effort

**Found by** an independent check of templates.

**How it showed.** With `reasoning_effort: "none"` and `enable_thinking: true`, Qwen 3.8 gave 400. With an effort of `high` among the variables, gpt-oss still got an empty analysis. The stand-in ignored the variables.

**Cause.** The variables replaced one value each, while the other value and gpt-oss's own rule still followed the request's field.

**Rule and fix.** One effort is worked out from both before anything is rendered, for every kind of model.

**Options that lost.** Leaving out the request's effort whenever there are variables would lose it beside one that has nothing to do with thinking.

**Cost.** None.

**Tests.** `the_templates_variables_override_the_requests_effort`.
