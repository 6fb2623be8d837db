# What a cell, a gateway and the directory can know

## The problem
Independent checks of version 0.2 found a dozen wrong answers in a service of several cells. In each, one part answered for the whole from a copy that could be old:
a claim, a site's keys, or a directory that had been replaced. The options below were reasoned through, and only the chosen ones were built.

## Answers at a site that is cut off
| option | verdict |
|---|---|
| Every change waits for every cell. | Any cell could then answer. But one lost cell would stop all new keys, and a key's secret is shown only on success. |
| Every answer waits for the directory. | It stops the chat page at the site, and a replaced directory answers wrongly too. |
| **Each kind of change takes one of the two.** | Chosen. Revocations, the page and the default cells wait for every cell, since the site acts on them. New keys and models do not, so denying one needs more. |

The directory alone cannot know that it is current. Its successor changes nothing until it has enrolled every cell, so one cell that still obeys it is proof enough. All the cells together will do as well.
The two kinds of question have separate queues, or one mistyped key would hold up every patron at the site for 4 s.

## Forgetting a cell
The directory hands its records over, commits the change, and hands them over again. The first pass comes before any client is told that a reply is erased. The second covers claims that were made meanwhile.
Marking the cell as leaving first would have saved a pass, but a failed `forget` could then not have been undone.

Two facts had to outlast the directory without new messages, which an older cell could not read. That private chats were lost is the record of one reserved chat, so it is handed over and expires as they would have.
That a day's totals may be short is an empty sheet, so it is in every backup.

## Found on the way
- A recovered directory undid drains and choices of default that the cells had. It now takes them from the latest layout.
- It could read a cell that had been added twice under its former number, and then report that cell's streams as erased. A claim on a cell that is not listed now gives way to a record.
- A cell that was added again counted its terminals' tokens twice, as an independent check showed. It now credits them to its former number, as the cells that took them over do.
