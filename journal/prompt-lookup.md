# Prompt lookup

**The problem.** A reply that quotes a document or an earlier turn can be guessed with no model at all. Private chats on an anchor with no draft model had no drafts of any kind.

## The design
After each pass the anchor looks for the longest earlier occurrence of the text's last tokens, and drafts up to 16 of the tokens that followed it. A match needs at least two tokens.

- **It scans, and keeps no index.** A table of n-grams would be quicker on very long texts, but it would be a second copy of a private text, and would have to move with the stream. The scan is bounded by 8,192 tokens and 32 matches.
- **Chances are learnt for each length of match**, by the calibration that peers and the draft model use. Every looked-up token is scored, whether or not a pass verified it, so chances that start at zero can rise.
- **A looked-up token replaces another source's chance only if it is likelier.** Otherwise a weak match would lower a good peer's chance for the same token. If it counted as the anchor's own at the peer's chance, a lying peer could escape its limits by echoing matches.
- **A stream that is past its limit gets none.** All the anchor's own drafts are verified for such a stream, and only the draft model's are limited before they are made.
- **It follows `self_draft`.** So `{"self_draft": false}` still means that an anchor makes no guess, and the benchmark's arms with no drafts and with peers alone needed no change.

## What it gains
The stand-in's text hardly repeats, so rehearsals say little about it. A test with a reply that repeats itself shows that it drafts with no draft model.
Its gain on a real model has not been measured by itself.
