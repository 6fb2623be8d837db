# Requests and files as people really write them

## Other servers' fields
The API's page promises that a field which would change the reply is honoured or refused. At 5c974819 the list of such fields
had 27 names, all from OpenAI and vLLM, and llama.cpp's `grammar` or `n_predict` was ignored.

Refusing every unknown field would need no list. But the SDK gains fields such as `prompt_cache_key` several times a year, and
clients send bookkeeping of their own, so working programs would break. So the list stays, and now covers eight servers and the
fields of our own other APIs: `max_tokens` sent to `/v1/responses` had been ignored too.

A field is honoured if it is only another name for one of ours: six names for the reply's length, and `repeat_penalty`. llama.cpp
applies that penalty to the last 64 tokens and we apply it to all, so a request that also sets the window is refused.

## Whole numbers with a point
The first idea was to turn every such number into an integer as the body is parsed. But a response's stored settings repeat
`temperature` as it was written, and a digest of them decides whether a request is a true repeat. `1.0` would have become `1`, and a
repeat across an upgrade would have got 422. So only the fields that are integers take `2.0`.

## Text that was cut
JavaScript cuts strings in UTF-16, and `JSON.stringify` writes the half that is left as `\ud83d`. That escape now becomes
`\ufffd` before parsing. Invalid UTF-8 is still an error. A character that was cut at the end of a string looks exactly like
Latin-1's `é` before a quote, and replacing that would garble a whole file in silence.

## Prompts of tokens
`Chat::raw` became an enum whose first two variants have the bytes of `false` and `true`. Digests of stored requests therefore did
not change.

## Files
Five readers handled byte-order marks and UTF-16, and about fifteen did not. All now call `text_file::read`, which is `encoding_rs_io`. A file
in a code page is refused with the remedy, since the page would have to be guessed. The same goes for a trace with semicolons,
whose decimal commas could be read in two ways.
