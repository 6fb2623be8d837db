# Bug 2001: rewriting one request's schemas took 13 s of an anchor's own thread

**Found by** an independent check of the clients.

**How it showed.** A request had 128 tools, each with 16 key patterns such as `(?i)[a-\U0010FFFF]`. It took 13 s of the anchor's own process, which went on after the request had been refused. Four keys that each sent one kept everyone's long prompts from being tokenized.

**Cause.** Listing the keys that a pattern matches had a budget for each schema, and not for the request. The budget also priced a class by its spelling, while folding its case costs by its range.

**Rule and fix.** Those of [bug 2000](bug-2000-one-schema-ends-the-anchors.md). All of a request's schemas are rewritten in one call to the sandbox, which measures the time instead of estimating it. This request now gets 400 after about half a second, and waits only among its own account's trials.

**Options that lost.** One budget for the request, with better prices, would still have been an estimate of another library's costs.

**Cost.** None beyond that of bug 2000.

**Test.** `schemas_that_are_costly_to_rewrite_take_no_time_outside_the_sandbox`.
