# Tools that are not strict

**The problem.** Every tool's schema was enforced in full or refused, whatever `strict` said. Applications do not write their schemas:
Pydantic and Zod do, and a `set` becomes `uniqueItems`, a `Path` an unknown `format`, and a `Decimal` a look-ahead. An independent check
offered 67 schemas of one field each, and 25 got 400, although the model might never have called the tool.

## Options

| option | why not, or why |
|---|---|
| llguidance's `lenient` | It covers unknown keywords, formats and `oneOf`, but not patterns, references or malformed keywords. |
| any JSON object, for a tool that fails | One `set` would unconstrain every other argument, and small models need the constraint most. |
| a list of keywords to leave out | Only llguidance knows some faults, such as a pattern with `\b`, or key patterns that overlap. |
| **the list, and then a search in the trial** (kept) | The list spares most schemas a search, and the search needs no knowledge of what can fail. |

The search leaves out every keyword and puts them back by halves, as QuickXplain does. It runs in the trial's worker, within the trial's
limits, and its result is cached as numbers. The request stores the grammar that passed, so a new owner repeats none of this.

Some forms turned out to need no dropping, and are rewritten for strict schemas too: an unknown `format`, `propertyNames` with an `enum` or a
`pattern`, a `oneOf` with a `discriminator`, Zod's `{"not": {}}`, and a count such as `2.0`.

`strict` cannot be a plain field of a tool, because a stored reply is found again by a digest of its chat's encoding. It changes no reply that
is served, so it travels beside the chat, and is in no digest.

## Results
The corpus has 180 schemas, from Pydantic 2.14, Zod 4.7 and zod-to-json-schema, with some rarer and some malformed ones. Each has a valid value,
which the grammar must allow. All are served as tools that are not strict. Of strict ones 129 are served, and 51 refused with a reason.

## Wrong guesses
- That cost could simply stay a reason to refuse. A number with `multipleOf` 86,400 or 1/1,024 exceeds the trial's memory by itself. A worker
  that is stopped cannot search, so after such a trial the long `multipleOf`s are left out, and then the patterns with counts. Each retry has
  the usual limits. A trial that runs out of time is still a refusal, since the text must not depend on a machine's speed.
- That listed keys could become one pattern, such as `^(a|b)$`. Zod also requires each of them, and llguidance then allowed a comma after the
  last, with no key to follow. A model that writes at random found that dead end. They become `properties` instead.

## Dropping must not forbid
Objects are closed by default, so dropping `if` and `then` would forbid the property that `then` requires. Such an object stays open.
Likewise `additionalProperties` goes with a dropped `patternProperties`, and `items` with a dropped `prefixItems`.
