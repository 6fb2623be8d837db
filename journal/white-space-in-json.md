# White space in JSON

**The problem.** Grammars allowed JSON in one layout only, `{"a": 1, "b": 2}`, so that a model could not run on in white space and more of the
text was forced. The stand-in has no taste in layout, so no test noticed the cost. A real model has one. Asked for a city, SmolLM2-360M writes
`{`, a line break, an indent and `"city": "Paris"`. Denied the line break, it took the token `"":` and wrote `{"": "Paris"}`.

## Options

| option | why not, or why |
|---|---|
| one fixed layout | It gives junk whenever the model wants another. Fixing the indented one would only move the fault to other models. |
| any white space, which is llguidance's default | A model that is kept from the text that it wants can write white space until `max_tokens`. |
| one count for all white space | Deep indentation needs 64 characters, which would also allow 64 line breaks in every gap. |
| **8 spaces, and then two line breaks with 64 spaces after each** (kept) | It holds compact, spaced and indented JSON, to sixteen levels of four. |

Only the first and the last were measured. The same white space may come before an answer. None may follow it, so the end of the JSON still ends the reply.

## What it costs
Each row is for replies at temperature 0.7: 8 seeds with SmolLM2-360M-Instruct in Q8_0, and 100 with the stand-in. The book has four required
properties. The time is the CPU time of compiling and of all masks, in a test build with no sandbox, on a busy machine.

| model | schema | white space | tokens in a reply | forced, % | grammar's time, µs a token |
|---|---|---|---|---|---|
| 360M | any object | fixed | 95 | 16.9 | 8.0 |
| 360M | any object | bounded | 58 | 1.7 | 12.1 |
| 360M | a book | fixed | 53 | 34.9 | 7.8 |
| 360M | a book | bounded | 60 | 10.5 | 11.1 |
| stand-in | any object | fixed | 42 | 9.7 | 4.7 |
| stand-in | any object | bounded | 28 | 3.6 | 13.0 |
| stand-in | a book | fixed | 74 | 54.7 | 4.5 |
| stand-in | a book | bounded | 83 | 22.1 | 6.8 |

With fixed white space, two of the 360M's eight objects had not ended after 200 tokens. With bounded white space all ended.

Most forced tokens are gone, since a choice of white space now follows every bracket, comma and colon. What remains is the inside of keys and of
listed values. That matters less than it seems, because a draft model predicts layout too. These are speed-ups over having no peers, from
one run each of `draftmesh rehearse --fleet benchmark/fleet-600.json --constrained 0.5`, in which a quarter of the requests have a schema.

| white space | all, p50 | all, p99 | constrained, p50 | constrained, p99 | TPOT with peers at p50, ms |
|---|---|---|---|---|---|
| fixed | 1.49 | 1.41 | 1.30 | 1.41 | 32.3 |
| bounded | 1.46 | 1.38 | 1.32 | 1.38 | 32.6 |

## What had to stay the same
The white space is written into the grammar that a request stores, so a reply that is running during an upgrade keeps its old grammar and its text.
A model's fingerprint includes a constrained reply, and a ledger is tied to it. That reply's grammar is now spelt out in `oracle.rs`. The fingerprints
of the stand-in, the 135M and the 360M, and of the 135M under two thinking templates, are those of the previous release.

The stand-in's logits are in its fingerprint too, so it could not be taught a layout. Its JSON now has white space in odd places.

## A wrong guess
That only tests of layout would notice. The tests of costly grammars forced 18 MB as 2,000 strings, and with white space between them that was
no longer one forced run, or costly. They now force one string of that size.
