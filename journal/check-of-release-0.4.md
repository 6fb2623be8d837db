# A check of release 0.4

An independent checker, who wrote none of the release, listed its promises and recorded clients while nodes failed under load. Each node was a process with a network and a disk of its own. The record was then checked against the list.
The first round ran commits 36e4d366 and 2c0266c0. The second ran the release candidate, da2cabf0, on fresh seeds. The machine was overloaded throughout, so no figure here says how fast the service is.

**No token was lost, changed or repeated, and no peer drafted for a private chat.** The first round found two faults that lost other data, and both are fixed in the candidate.

| bug | what happened | state |
|---|---|---|
| [1582](bugs/bug-1582-a-damaged-pdf-lost-words.md) | A PDF file that was cut short was accepted, with words missing. | fixed |
| [1583](bugs/bug-1583-an-old-gateway-erased-the-terms.md) | Saving the page at a gateway of 0.3 erased the terms of use. | fixed |
| [1580](bugs/bug-1580-terminals-stay-with-another-anchor.md) | After anchors restarted, five terminals of a branch listened instead of three. | open |
| [1581](bugs/bug-1581-some-drift-is-put-down-to-drafts.md) | The cost model still puts some drift down to drafts. | open |
| [1584](bugs/bug-1584-a-request-is-cancelled-as-its-cluster-becomes-a-cell.md) | A valid request got 410 as its cluster became a cell. | open |

## The promises
The list came from [the promises](../docs/promises.md), the manual and the changelog. The counts are the second round's.

| promise | how it was checked |
|---|---|
| Peers and faults never change a reply. | Replies in all four APIs were compared with `draftmesh generate`, with tools, schemas, stop strings and several choices. |
| A delivered token is never lost, and arrives once and in order. | Replies were read in pieces through any gateway, and again later. Each token's origin was compared too, which shows a token that was made again. |
| One `Idempotency-Key` gets one reply. Erasures, keys, revocations, settings and daily totals are kept. | Clients raced through all gateways, and every confirmed write was read back. |
| Nothing is confirmed in an outage, and nodes return by themselves. | Probes ran through every fault. With a witness, three of four machines had to serve, even if one had an old or empty disk. |
| Expired text leaves the disks, and logs hold none. | Every prompt had a marker, for which the files were searched. |
| A private chat stays private in any cell, and across an upgrade. | Chats asked for privacy only in their first turn. They had 3,776 later turns, of which 521 ran in another cell and 428 continued a chat from before an upgrade. |
| Documents are kept, the next reply uses a change, and a reply keeps its passages. | Documents changed 797 times, 317 of them by a PDF file, while clients asked about them. Replies were read again, and repeated with `reuse_sources`. |
| A PDF file gives its text or a refusal, and a refusal loses nothing. | Seventeen kinds were added, such as rotated, locked, scanned and Japanese files. One more was cut at 14 places. |
| Every gateway gives the same ranking, and keeps none of its texts. | 196 rankings agreed. Their 12 distinct scores were within 0.00001 of a separate implementation in NumPy. |
| The page shows the whole reply, an attached PDF makes the chat private, and End chat erases it. | Patrons in Chromium had 126 turns and attached 28 files. They reloaded and pressed Private while nodes failed. |
| Every terminal gets the right draft model. | Eight terminals shared through neighbours, and then through a folder, while anchors and terminals were killed. One of 0.3 fetched its own copy. Under those faults the link carried at least 2.7 copies for the neighbours and 1.0 for the folder, where the manual says about one. |
| A cluster of 0.3 upgrades one server at a time, can go back until the last, and keeps its terminals. | Programs built from 8dd34066 were replaced in a random order, with one step back and faults in between. Real terminals of 0.3 drafted before and afterwards. Documents had to be refused while an anchor ran 0.3. |

## The runs
Each cell has a run's seed, faults and streams, in that order. The model was the stand-in unless another is named. A letter marks a run with breaches, which the next section explains.

| scenario | first round | release candidate |
|---|---|---|
| control: `fsync` does nothing | 7101: 2, 664 (a) | 7304: 2, 612 (a) |
| the same control in three cells | 7103: 2, 795 (a) | 7305: 2, 882 (a) |
| upgrade, with browsers | 7130: 15, 4,781 | 7303: 14, 2,821 (b) |
| upgrade with a witness | 7131: 19, 4,073 | 7302: 22, 2,563 |
| upgrade of three cells | 7132: 27, 3,385; 7134: 37, 4,153 | 7301: 35, 3,684 (c) |
| upgrade with SmolLM2-135M-Instruct | 7133: 16, 505 | stopped before its verdict |
| PDF files, and then a gateway of 0.3 returns | 7140: 1, 179 (d); 7142: 1, 164 (d) | 7309: 1, 163 (d) |
| a witness, and overlapping faults | 7102: 32, 2,898 | 7307: 23, 1,453 |
| a witness, and a storm of short faults | 7204: 86, 1,738 | 7317: 88, 1,784 |
| three of four return from a power cut | 7104: 9, 1,834 | 7311: 6, 1,155 |
| two of four disks are emptied | 7108: 6, 882 | 7314: 6, 1,735 |
| a storm, with a retention of 25 s | 7109: 92, 1,271 | 7315: 82, 1,870 |
| forced recoveries, replacements and damaged disks | 7202: 11, 2,032 | 7319: 12, 2,078 |
| one fault at a time, with limits on pauses | not run | 7327: 7, 1,903 |
| cells, and overlapping faults | 7105: 32, 3,937; 7107: 16, 3,209 | 7308: 26, 2,498 |
| cells, and a storm | 7201: 88, 2,132 | 7318: 66, 2,474 |
| cells with full caches | 7205: 10, 1,549 | 7326: 15, 824 |
| cells are added and removed | 7203: 28, 1,919 (e) | 7312: 22, 1,673 |
| a whole cell or the directory is lost | 7206: 6, 2,572 | 7325: 6, 2,033 (f) |
| private chats, while cells and the directory fail | 7125: 11, 1,907 | 7306: 11, 738 |
| documents, reranking and browsers, in cells | 7124: 15, 2,147 | 7310: 17, 1,732 (g); 7330: 14, 1,503 |
| the same with a witness | 7141: 4, 1,623 (h); 7143: 15, 1,455 | 7321: 13, 1,435 |
| Private is pressed after a reply has ended | not run | 7329: 3, 85 (g) |
| a small recurrent model, with real peers | 7126: 13, 336 | not run |
| a small recurrent mixture of experts | 7121: 9, 479 | 7313: 7, 305 |
| Granite 3.1's mixture of 1B | 7144: 4, 115 (i) | 7320: 1, 103 (i) |
| downloads through neighbours | 7122: 6, 415 (j) | 7316: 6, 162 (j) |
| downloads through a folder | not run | 7322: 4, 98 (k) |
| quotas, secrets and sizes, alone and in cells, with no load | 7106 and 7110 | 7323 and 7324 |

Without the controls, the candidate had 27 runs, 509 faults and 36,872 streams. Two further runs of the first round ended in errors of the check's own scripts, and have no verdict.

## Every breach
| mark | breach | cause |
|---|---|---|
| a | The controls had 776 and 172 breaches, and then 743 and 142. | They must fail, since their power cuts lose confirmed writes. |
| b | Four replies on the page ended early after Private was pressed. | The page was 0.3's, and other clients kept changing the system prompt. That page ends a reply whose repeat differs, where this release's starts again. |
| c | One response read differently after the upgrade, with the same text and counts of tokens. | The last gateway of 0.3 was cut off just as it ended, so its cell took the upgrade for complete. This looks like [bug 1380](bugs/bug-1380-gateways-differ-during-an-upgrade.md), but the record has only a digest of the other fields. |
| d | Once a gateway of 0.3 had returned, ended responses read differently, and new chats with tools had other text. In the first round the terms were lost. | The first two are bug 1380. On the candidate, each such chat had exactly 0.3's text. The terms were set wrongly by the script in run 7140, and were lost to bug 1583 in run 7142. |
| e | One valid request got 410. | Bug 1584. |
| f | While cell 0 had no power, 34 readings in other cells paused for 1.0 to 1.6 s, where 1 s is allowed. | **Not traced.** The load was 218 on 32 cores, and all cells shared one disk. The run's other five faults kept the limit, and so did the first round's. Repeat this on a quiet machine. |
| g | In each run, one finished reply had been erased. | Private erases a chat's finished open replies, as the manual allows. Run 7310 did not record presses, so run 7329 pressed late on purpose, and got the same result. |
| h | A removed anchor could not join again. | The script reused its number, which 0.3 already forbade. Later runs gave it a new one. |
| i | An anchor took over 1 GiB. | That limit is for the stand-in. |
| j | Five terminals listened after the anchors had restarted. | Bug 1580. |
| k | The terminal of 0.3 had no file. | The script looked a second too early. That terminal's log shows that it then loaded the file and joined. |

## Two questions from [the last check](check-of-documents-downloads-and-levels.md)
**Four requests had the other release's reply, because that check guessed by the wrong event.** Prompts do not change when the ledger's version rises. They change when every anchor has then recorded that it has no gateway of 0.3.
That took over 48 s in a run whose gateways were upgraded last. This check therefore compared every reply with both releases' programs. In all eight upgrades, each reply was wholly one release's, and no request in a cell had 0.3's reply if it was sent after one with 0.4's had been accepted there.

**Five neighbours listened because a port stays open until its last grant expires.** All seven listened when the last of them got the file, three did 5 s later, and it stayed so for 95 s. But restarts of anchors can leave more, which is bug 1580.

## Tests that were adjusted after their results were seen
Each was run with its behaviour taken out of the product.

| test | result |
|---|---|
| drift, with a tolerance of 0.15 | It fails without the rule, which leaves an error of 0.73. But the error with the rule is 0.148, so the tolerance was fitted to it. The first tolerance is now bug 1581's test. |
| the speed-up at opening time | It failed when newcomers got one trial a second. **It passed when they got one in 3 s,** and almost no speed-up was left, because the run that it compares with was harmed as much. It now also demands a speed-up of 1.3 from that run, which has 1.62, and had 1.04 then. |
| a recovery on a witness, whose set-up avoids bug 1407 | Both tests with that set-up fail if the command does not ask for the gateways' revocations. The wait weakens neither. |

## Not covered
- The brief's full size, overload, sites, and the limits on what bad peers cost. Limits on pauses were checked only in the runs with one fault at a time.
- Privacy was judged by each token's origin and the answer's header, and not by reading what peers were sent.
- Peers drafted for the small recurrent models, but for no reply of Granite. No published recurrent model was run.
- Replies with passages were compared with their own repeats, and not with `generate`. No check judged whether they answer well.
- Backups, changes of model, the dashboard, Firefox, Windows and real links.
- The fix of [bug 1551](bugs/bug-1551-rows-are-short-beyond-1000-keys.md), which changes only the names of rows in `usage`, and [a narrower rule for a prompt's remainder](the-evening.md#a-queue-of-long-prompts). Those are the only changes to the programs since the candidate.
