# A check of documents, downloads and pending levels

An independent check, which wrote none of the code, ran release builds of commit a0746be0 beside real programs of 0.3. Each node was a process with a network and a disk of its own. Clients recorded what they sent and got while nodes failed,
and the record was checked against [the promises](../docs/promises.md) and the new pages of the manual. The machine was overloaded, so no limit on time was checked. The model was the stand-in, unless another is named.

## What it found
| bug | what happened | state |
|---|---|---|
| [1480](bugs/bug-1480-a-reader-took-turns-with-many-sessions.md) | A peer that took turns with many sessions read up to 50 times its share of the open chats. | fixed |
| [1483](bugs/bug-1483-terms-were-saved-beside-a-cell-of-0.3.md) | Terms of use were saved beside a cell of 0.3. | fixed |
| [1481](bugs/bug-1481-a-new-link-counted-as-an-old-release.md) | A fully upgraded service twice refused a document as `not_upgraded`. A new link counted as an old release until its anchor had announced a version. | fixed |
| [1482](bugs/bug-1482-a-repeat-could-change-truncation.md) | A repeat could change `truncation`. | fixed |

## The earlier promises
| run | faults | streams | cases | breaches |
|---|---|---|---|---|
| control with no `fsync`, in one cluster | 2 | 810 | 40,467 | 1,031, as it must have |
| the same control in cells | 2 | 1,022 | 54,602 | 229, as it must have |
| overlapping faults | 17 | 2,234 | 118,468 | 0 |
| a storm, with a retention of 25 s | 63 | 1,857 | 89,402 | 0 |
| overlapping faults in three cells | 19 | 3,113 | 169,904 | 0 |
| cells are added and removed | 31 | 2,469 | 118,445 | 0 |
| a rolling upgrade from 0.3, with terminals of both releases | 24 | 3,392 | 185,562 | see below |
| overlapping faults of anchors and peers, in a development build with both fixes | 17 | 2,256 | 118,236 | 0 |

In the upgrade, the check guesses from a request's time which release's prompt it must have. That was wrong for one request, or for three if the guess went by the log. All four were sent within 0.7 s of the raise, and have the other release's reply.

## The new promises
| promise | what was tried | result |
|---|---|---|
| A private chat stays private while levels are pending. | The directory stuttered, lost packets, and was recovered and replaced, while gateways and owners died. Private chats had 7,089 later turns with no flag, of which 3,489 ran in another cell. | All were private, and no peer drafted for one. |
| No peer is shown such a chat. | One of those runs had only private chats, beside 18 real peers. | `chats_read` stayed 0. It rose to 138 once open chats were sent. |
| A level that was told is never lowered. | 935 requests each went through three gateways at once, and then again. 349 of them became private by default. | Every answer had the same level. |
| Records of private chats outlast an upgrade. | A service of 0.3 was upgraded node by node, before and after the fixes. 379 chats that had begun by then were continued. | All were private. |
| A truncated reply is exact, private if its chat is, and has one dropped count. | 219 such replies were read in pieces through faults. The Responses and Messages APIs were tried without faults. | All were the oracle's. |
| A reply keeps its passages, and no other patron's cache has them. | 955 replies had sources, during 249 changes of documents. 335 patrons began with one of two questions. | Text and sources never changed, and no first turn had cached passages. |
| Documents and terms are never lost. | They went through a backup and a restore with 4 MB of text, a cell's recovery, a power cut, three losses of the directory, and two enrolments followed by the first cell's removal. | They were whole. Release 0.3 refused the backup. |
| New features wait for the upgrade. | Documents, terms, `echo` and truncation were sent to each gateway beside one and two servers of 0.3. | All were refused, but see bug 1483 for cells. |
| `echo` has the same bits after any fault. | 1,786 requests had up to three choices, and about half had `max_tokens` 0. | Text, log probabilities and usage were the oracle's. |
| Kernels change no bit. | SmolLM2-135M-Instruct wrote 53 replies and 9 echoes on AVX2 and AVX-512 anchors, through 11 kills. | All equalled `generate`'s. 16 were also compared with 0.3's, and equalled those. |
| A bad neighbour or folder costs only time. | Under a light load of that model, one of six neighbours was killed and one frozen. Seven pieces in a folder were damaged in different ways. | Every terminal got the right file. |
| Serving stops when it should. | A patron arrived, a token was revoked, and `share-model` became `none`. | The port closed in 0.2 s for the patron, and in 3.8 and 5.5 s for the revocation. Copies of the target were gone after 23 s, and a latecomer got none. |
| No port opens unasked, and 0.3's terminals still work. | Terminals ran without `--share-listen`, beside one of 0.3. | None listened. That one downloaded and joined, and such terminals drafted in the upgrade. |

Four of the check's own scripts were wrong at first, and were corrected and run again. They expected a header that only cells send, did not know the target's smaller copy, read the wrong table of usage, and waited for replies with too long a retention.

## Tests that had changed
| test or promise | verdict |
|---|---|
| Bug 948's test, and the promise on `dropped-*` files | It asks less than the first test, which wanted no operator, but a power cut leaves the same disks. It is as strict as that promise. |
| The witness test's wait | No assertion changed. The wait avoids bug 1407, which is listed and has no test. |
| The counts of candidates | From 4 to 16 is the rule, so `draft_model.rs` is right. `translated.rs` took any count, and now has that range. |
| The two scheduler tests that were removed | Their replacements gave the anchor no draft model, so that rule had no test. `peers_are_soon_rested_while_they_add_nothing_to_the_anchors_own_drafts` is new. |
| The pacer's bound of 0.25 | It had replaced 0.4 for every shaper, though only the smallest burst needs it (bug 1410). The others have 0.4 again. |
| The pacer's bound of 0.04 | It had replaced 0.1, and the pacer reaches 0.051 (bug 1411). Beside patrons, a third of what they leave had likewise replaced a half, and it reaches 0.41 of that. Both are weaker, and cannot be restored without a better pacer. The promised limit of half a link is tested as before. |
| The exception on erasure for an anchor that hears no other | It narrows 0.3's words, by which text leaves every running anchor. Such an anchor cannot learn of an erasure, nor tell its state from an outage, so no release could keep those words. |

## Not covered
- The chat page in a browser, PDF files, search by embeddings, and reranking.
- The brief's full size, a witness, sites, recurrent models, and a directory whose room for private chats is full.
- A directory with a steady delay, since this kernel cannot add one.
- Real links and Windows. Five neighbours still listened 7 s after their branch had the file, where three should remain, and this was not followed up.
- Hostile peers on real sockets. Bug 1480 was shown and fixed in the pool's own tests.
