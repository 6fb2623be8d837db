# Bug 1623: a strict reply broke its `format`

This is the half of the bug that concerns formats. The other half is that a stop string could cut the JSON.

**Found by** an independent check of the API.

**How it showed.** A strict schema asked for a string in the format `json-pointer`. All of eight replies ended with `stop`, and none was a pointer.

**Cause.** Any format beyond the ten that llguidance knows was dropped as an annotation, even from a strict schema.

**Rule.** A strict schema loses nothing that a validator might check.

**Fix.** From version 3 of prompts, such a format gets 400 in a `response_format` or a strict tool. The check reads the caller's whole schema, since Gemma's and Qwen3-Coder's calls write a plain string with no JSON grammar. Other tools are served without the format, as before.

**Options that lost.** Refusing every other format would refuse schemas whose replies were right. So three kinds are still served: a format on a value that cannot be a string, such as `int64`; `password`, `binary` and `path`, which any string has; and a library's own format beside the `pattern` that defines it, as Zod writes `cuid2`. Serving `uri-reference` as `uri` would have been valid, but would forbid the relative addresses for which it is chosen.

**Cost.** A `response_format` with a format such as Pydantic's `uuid4` now gets 400, whatever its `strict` says.

**Tests.** `a_format_that_cannot_be_enforced_is_refused_if_strict` and `a_format_that_asks_nothing_more_of_a_string_is_served`.
