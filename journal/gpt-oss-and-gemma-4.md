# gpt-oss and Gemma 4

**The problem.** These are two of the families that self-hosters run most, and draftmesh refused both. Neither could be downloaded where this work was done, so **no trained weights have been run**.
Everything below rests on random weights, and on the real vocabularies and chat templates.

## What the layers needed
| | gpt-oss | Gemma 4 |
|---|---|---|
| attention | a sink for each head; a bias on every product | two widths of head; normalized values; one projection for keys and values; layers that read an earlier layer's cache |
| experts | biases; a clamped SwiGLU | a scale for each expert; a dense network beside them, with five more norms |
| elsewhere | MXFP4; YaRN | an embedding for each layer; a scale for each layer; soft-capped logits |

Both route as the earlier families do, by the softmax of the best scores. Gemma takes the softmax first and then renormalizes, which gives the same weights. So no second kind of router was needed.

**A sink is the softmax's starting state.** It could have been a key in the cache with a value of zero, but each head has its own, and heads share keys. Starting the total at the sink's weight costs
one exponential for each query, and changes no order of addition.

**MXFP4 stays as it is.** A block is 32 floats of four bits and one exponent, which is 4.25 bits a weight. The kernel for IQ4_NL already looks four bits up in a table, so it needed only another table and another scale.

| option | bits a weight | gpt-oss-20b's 19.1 billion expert weights | exact |
|---|---|---|---|
| convert to the rotated format | 8.1 | 19.3 GB | no |
| IQ4_NL's layout, with a scale in half precision | 4.5 | 10.8 GB | not for exponents beyond half precision |
| **one line of exponents for two groups** | 4.25 | 10.2 GB | yes |

A test gives the same weights in MXFP4 and in Q8_0, and requires logits with the same bits. The matrices of one model must all take rotated inputs or all take plain ones, so a conversion of gpt-oss has its other matrices in Q8_0.
The kernel's speed has not been measured.

## Replies
Other families' formats are learnt from their templates. That cannot work here. gpt-oss's template writes a call in another form than the model does, and Gemma's arguments are not JSON.
So a vocabulary now has a *dialect*, which its special tokens reveal. The dialect's markers, such as `<|end|>`, have text in a reply only for that vocabulary. Adding them to the common list would have changed the
fingerprint of every vocabulary that has such a token.

**Gemma's arguments** look like `{city:<|"|>Paris<|"|>,days:[1,2]}`, and llguidance compiles a schema only to JSON.

| option | why not |
|---|---|
| make the model write JSON | It was never trained to, and every string would have to be escaped. |
| constrain only the syntax | Arguments would no longer always fit their schema. |
| write a second compiler of schemas | It would repeat all that llguidance does for patterns, numbers and unions. |

So objects, arrays, plain strings, enums and unions are translated, and any other value is compiled as JSON. Numbers and booleans look alike in both. A string with a `pattern` or a `format`, and a recursive value,
gets JSON's quotes, which the parser reads too. How well a trained model copes with those is not known.

**gpt-oss's template drops what it does not expect,** without an error: a second system message, and every call of a turn but the first. The chat is therefore reshaped before it is rendered.
Gemma's template ends the turn after a tool's result if the model had said anything beside its call, and opens no other. The prompt then gets one.

## How it was checked
The tests compare tiny checkpoints with `transformers` 5.27.1, and tiny standard files with llama.cpp. Once, by hand, models were also made with the true widths, heads and windows, a few layers and random weights.
Each was converted both by draftmesh and by llama.cpp's converter, and draftmesh ran both files on 1,300 tokens. The table gives the length of the error in 8,000 logits, as a share of their length in `transformers` with floats. It is the median over all positions.

| true sizes of | layers | draftmesh's conversion | llama.cpp's conversion to Q8_0 |
|---|---|---|---|
| gpt-oss, with 8 experts in MXFP4 | 2 | 0.014 | 0.013 |
| Gemma 4 E2B | 5 | 0.050 | 0.030 |
| Gemma 4 26B-A4B, with 32 experts | 3 | 0.050 | 0.030 |

The error did not grow beyond a window's length. With experts, a few positions are off by up to 0.34, as they would be where rounding changes the router's choice.
Ten chats, with tools and with thinking, had the tokens that `transformers` gives, with two revisions of gpt-oss's template and seven of Gemma's. So had 46 awkward texts.
The first two models also served a local cluster of three anchors and a peer. Each answered in all three APIs and made a required call. When an anchor was killed during six streams, all six had the text of `draftmesh generate`.

## What went wrong
- **`gguf-rs-lib` refuses every real file of gpt-oss,** since its keys have a hyphen. The library is now shown underscores. Replacing it would have meant writing all its checks of hostile files again.
- **An 8-bit cache was wrong for heads of 512 dimensions.** The Hadamard transform stops at 256 points, but its scale did not, so scores and results were halved. The tiny models passed. At true sizes the error was 0.090 against Q8_0's 0.030,
  and I first took that for the rotated format's coarser steps. Switching the cache to half precision gave 0.049, which showed where to look.
- **The grammar forced tokens that the models never write.** Forced text is cut by longest match, which with the real vocabularies forbids the `=` of `to=functions` and the `:` of `call:get`. In these two dialects
  nothing is forced, so a call's fixed text is drafted like any other.
- **MXFP4's exponent for NaN first gave infinity,** which gpt-oss's clamp turned into 7. The test of hostile files caught it.
- **llama.cpp's logits for gpt-oss differed by 0.44,** where 0.06 is allowed. It rounds the ends of YaRN's blend to whole pairs, and OpenAI's settings say not to. With the same rounding the difference was 0.20, and with
  every expert in use, so that no choice could change, it was 0.018. The test compares the two in that way.
