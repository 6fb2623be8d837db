# Answering from the library's own documents

## The problem
Asked when the library closes on Saturday, the chat page gave New York's hours. A system prompt holds only a few pages, and every patron's chat pays for all of them.

Every time below is from a development build, on a machine that had twice as many busy threads as cores.

## Where the documents live
The page's settings already reach every gateway, cell, secrets folder, backup and recovery, under rules about rollbacks that took many bugs to get right. The documents need the same.

| option | why, or why not |
|---|---|
| Files on each gateway | Gateways could differ, and nothing would back them up. |
| A part of the state with its own revision | Each of those rules would be needed twice, and so would about a dozen messages and commands that carry the page. |
| A field of the page, under its revision | Chosen. An open form of the page's settings gets 409 after a document is added, and keeps what was typed. |

Release 0.3 must still read a page. So a page keeps its old bytes while it has no documents, and otherwise sets the top bit of its revision (`protocol/src/page/encoding.rs`).
A cell of 0.3 that joins later is sent the page without them, under the revision before, so that revocations still reach it.

Sending all texts with each announcement would have repeated [bug 1213](bugs/bug-1213-one-key-stalls-a-gateway.md). An announcement lists digests, and a gateway fetches the texts that it lacks from one anchor, in parts of 128 KiB.
A cell and a large `keys.json` likewise get only the new texts. Adding 1,000 files one by one took 37 ms each at the median. Replacing one document of 4 MiB four times raised the longest pause in eight running replies from 45 to 150 ms.
The limit is 4 MiB because a founding imports the page and the keys in one command of at most 8 MiB.

## Where the passages go
The system prompt's KV blocks are shared between patrons, so passages there would let one patron time what another had asked. They go into the patron's last message instead.
The gateway sends them beside the request, and the anchor joins the two only for the tokenizer. The request's digest and the chat's id are therefore those of the messages as sent, as [bug 721](bugs/bug-721-joined-turns-change-a-chats-id.md) requires.
The stream's label keeps the passages, so any gateway can show them again.

Private erases the open stream and starts another with the same seed, which must have the same prompt.

| how the new stream gets the passages | why, or why not |
|---|---|
| It searches again | The documents, the date or the gateway's embeddings may have changed. |
| It reads the old stream's label | That stream is being erased at the same moment. |
| The page sends back digests and offsets | That fails once a document has been replaced. |
| The page sends back the passages | Chosen. They need no signature, since a patron could type the same words into the same message. |

## Reading PDF files
The first choice was `pdf-extract`, the best-known crate. A browser test printed a page from Chromium, and "free" came back as "fr ee": the crate misreads ranges of glyph widths.
Its function for pages also stops in silence at the first that it cannot read. `unpdf` gave that file's words, headings and table whole, and kept the columns of a two-column page apart, though it ran four rows of a narrow table together.
It read 2,000 pages in 19 s. `pdf_oxide` was not tried, since it has 450,000 lines.
`unpdf` was later found to lose and reorder words, and [was replaced](reading-files.md).

## The search
The `bm25` crate splits, stems and weighs the words. Its scorer hashes each candidate and then scans its words, so the index keeps plain lists of postings instead. With 10,104 passages:

| scorer | question | embeddings | median, ms | p99, ms |
|---|---|---|---|---|
| the crate's | 10 words | no | 9.0 | 25 |
| | 10 words | yes | 19 | 61 |
| | 600 bytes | yes | 44 | 136 |
| postings | 10 words | no | 0.2 | 4.6 |
| | 10 words | yes | 9.5 | 18 |
| | 600 bytes | yes | 6.8 | 19 |

These times are from [`search_speed`](../crates/retrieval/examples/search_speed.rs). After a change of all the text, a gateway builds its index in about a second, and questions wait for that.
[Embedding a question](embeddings.md#time-for-one-text) adds about 15 ms, and embedding every passage should take about a quarter of an hour of an idle core.

The constants of the splitting and the fusion are first guesses, which were not tuned.

## The prompt
Each wording was tried on 24 of [the questions](../benchmark/documents/questions.json), with SmolLM3-3B, the same passages and one reply each. A model read the replies, since a pattern passed some that had the right figure and a wrong conclusion.
Differences of one or two are within the noise: even the wording that was chosen changed its answer on passports with the seed.

| wording | temperature | right, of 24 | what else it did |
|---|---|---|---|
| passages, question, and then "answer briefly, do not guess" | 0.7 | about 17 | It argued with itself for a paragraph, and invented a late fee. |
| a fixed sentence for "I don't know", and "reply in their language", after the question | 0.7 | stopped early | It answered one English question in French. |
| passages, instruction, question | 0.2 | 18 | |
| instruction with "never assume that the answer is no", passages, question | 0.2 | 21 | It still denied having a piano, and passports. |
| the same, with "you cannot tell whether the answer is yes or no" | 0.2 | 17 | It refused five questions that the passages answer. |
| **role, passages, "many services are left out", question** | 0.2 | 21 | Chosen, since two of its three errors come with advice to ask at the desk. |
| the same, with "do not answer yes or no" | 0.2 | 20 | |
| the same, with "help as usual with anything else" at its end | 0.2 | 20 | It invented the date of a book sale. |
| the same, with that at its start | 0.2 | 18 | It invented a music room. |

The wording and the temperature were changed together after the second row, so neither's gain is known by itself.

The wrong guess was that one prompt could serve both as a strict desk and as a general assistant. Every sentence that let the model write a letter also let it invent facts about the library, and none got it to multiply 12 by 14.
A false fact under the library's name does more harm than a refusal, so the strict wording stayed. A separate pass that first decides whether a question is about the library was not tried, since it would double the streams.

The aim was nine in ten, and [the result](../docs/documents.md#how-well-it-works) is short of it. The prompt was not changed after the unseen questions had been asked.
