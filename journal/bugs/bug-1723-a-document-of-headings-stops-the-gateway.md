# Bug 1723: a document of headings took a gateway to 2 GB

## How it showed
It was found by an independent check of the limits. A file of a million one-letter headings, under a long name, was accepted. Questions got 503 for 40 s. The gateway then held 2,038 MiB and refused every request, even the one to remove the file.

## Cause
Only the text had a limit. Each heading made a passage, and each passage had its own copy of the words of the name. An operator needed memory to be let in, like anyone else.
Two more faults let one document stop the rest: a text that could not be fetched failed the whole index, with no log, and a passage that could not be embedded began its document again for ever.

## Fix
What is derived from a text is bounded by that text. A document's passages may weigh 8 KiB and five times its length, where each weighs 400 bytes, its text and the name. Past that, neighbouring sections share a passage.
The rule is applied when the index is built, so it also holds for texts that 0.4.0 stored. Refusing such files would not have helped with those.

A text that serving anchors fail to give for 3 s is left out, logged, marked in the list and asked for again each second. A passage that fails to be embedded twice more, while a trial word succeeds, gets no vector. An operator's request needs no memory to be let in.

## Cost
A long document whose sections average under about 100 bytes gets coarser passages. A shared passage gives the page on which it begins.

## Test
`a_text_of_countless_headings_or_pages_has_few_passages_and_loses_nothing`, `a_document_that_cannot_be_read_is_named_and_the_others_are_used`, `a_passage_that_cannot_be_embedded_keeps_no_other_from_its_vector` and `an_operator_can_remove_a_document_when_memory_has_run_out`
