# What the attacks did to the first scheduler

Version 0.1 was tested only against hostile peers that follow a fixed script. An independent check wrote its own peers
from the protocol, and they did much more harm. So their attacks were added to the lab
([docs/attacks.md](../docs/attacks.md)) before the scheduler was replaced. These runs, of one seed each, show that the
lab's versions do as much harm as the originals did. They used 0.1's scheduler and peer selection, beside the new KV
cache and ledger. *Sockets* is a real cluster on one 8-core VM.

| attack | against | rehearsed, p50 / p99 | sockets | first reported |
|---|---|---|---|---|
| 12 `running-pass` among 600 | the 600 | 1.27 / 1.40 times slower | 1.23 / 1.50 | 1.29 / 1.40 |
| 150 `debtor` among 600 | the 600 | 1.32 / 1.47 | 1.37 / 1.42 | |
| 1,500 `firehose` among 600 | the 600 | 1.01 / 1.02 | 1.44 / 1.41: all the gain | all the gain |
| 40 `deep-liar` among 600, four streams | the 600 | 1.04 / 1.72 | at p99 1.02, 1.15 and 2.21, for three seeds | 1.7, in one run |
| 600 `selective`, 48 clients, 48 tokens | no peers | 1.24 at p99 | 1.28 | 1.2 to 1.3 |
| 12,000 `idle`, trusted streams, fast cost | no peers | 1.00 | 1.56 / 1.77 | 2 to 5 |
| 100 `replay` among 600 | | read 54% of the chats | 88% | 92% |
| 100 `reader` among 600 | | read 52% | 85% | |
| `long-prompts` | TTFT near 0.1 s | the others' TTFT 16 s | 16 s | 11 s |
| `patron-long-prompts` | | | 16 s, and 12% refused | 11 s |
| `patron-hangs-up` | | | 25% of the others refused | 90% |

## First versions that were too weak

- `selective` did nothing with 400 clients: short replies make that load mostly prefill, and drafts get little of a pass. It needs
  passes with room for deep drafts.
- `firehose` cost only 1.10 / 1.20 while its drafts held real token ids. Ids of five bytes make each message twice as long, and
  an honest draft waits for one message from each attacker.
- `deep-liar` at 400 tokens a second did nothing; at 2,000 it did the harm above.
- `patron-hangs-up` got no one refused with replies of 640 tokens, which ended too soon to fill the patrons' share. It asks for 4,000.
- `forced-tokens` made the others' p99 only 1.29 times longer at 10 requests a second, and 1.31 times over sockets. It does more harm
  under other loads: 1.73 times with 12 clients, and 2.00 times with the lengths of `trace`. These are rehearsals of the scheduler at
  9f69e83, with one seed. The script now runs all three loads.
- Over sockets, the count of chats read came to 240%: three processes each counted the same chats. A small spying class now
  stays in one process.
