# Bug 1622: the arguments of a tool that is not strict can break its schema

**This is still open.**

**Found by** an independent check of the API.

**How it shows.** A tool without `"strict": true` asks for an array with `uniqueItems`. Seven of eight calls by the stand-in repeated an item.

**Cause.** Such a tool loses every keyword that no grammar can enforce. Frameworks write these keywords by default, so the tools must go on being accepted.

**What was weighed.** None of these was built.

- No context-free grammar can keep arbitrary items from repeating, so masks alone cannot fix this.
- Listing every order of a small `enum` would cover one use of one keyword. Five values already have 326 arrays, and that could take a request which is served today past the 64 KiB of a grammar.
- A stronger keyword in its place, such as `maxItems: 1`, gives valid calls, but forbids the ones that the caller wants.
- Validating each finished call is the only complete answer. A validator runs the caller's patterns, so it needs the sandbox, and each stream would have to record its schemas. A call that fails could then only end the reply with an error, since its tokens are committed. An application that does not mind a repeated item would lose replies that it gets today.

The manual's section on tools now says, where it introduces them, that only a strict tool has all of its schema enforced. That is no fix.

**Test.** `a_call_fits_its_whole_schema_even_if_its_tool_is_not_strict`, which is expected to fail.
