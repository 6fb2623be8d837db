# Bug 2074: an open chat can lose its digest, and so its peers (open)

**Found by** an independent check of the API.

**How it shows.** In each of these forms an open chat runs as private from then on. That costs only speed.

| form | how often | cause |
|---|---|---|
| One of two identical replies is erased, and the chat goes on from the other. | 6 of 6 | An erasure removes a digest although another reply has it too. |
| An anchor pauses for 3 s. | 8 of 12 running chats, in one pause of three | Probably their news was on its way through that anchor. News is sent once, by one anchor. |
| The next turn goes at once to another gateway. | Of 200 chats in two cells, 10 with replies of one token and 1 with ten. With sites 60 ms apart, 52 and 1. | The turn overtakes the announcement of its question, and so does not wait. |

**The cures to try.** None has been tried. Keep a digest until every reply that has it is erased. Send news by two anchors. Let a turn with an unknown question wait briefly too, which would delay every chat whose history is really unknown.

**Test.** `erasing_one_of_two_identical_replies_leaves_the_other_known`, which is expected to fail. The other two forms have none.
