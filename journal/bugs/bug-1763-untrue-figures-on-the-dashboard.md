# Bug 1763: the dashboard said untrue things of terminals and outages

An independent check of the dashboard found these, in Chromium.

| what showed | cause | now |
|---|---|---|
| Terminals were credited with a gain minutes after all had gone | An anchor revises its verdict only while it writes replies, and the gateway took the best verdict | Only an anchor that has a peer ready to draft gives the verdict. With none, the sentence says so |
| After an anchor's restart, missing terminals were *Starting* and last seen *Now* | The anchor cannot tell them from paused ones for 70 s, and the page took every state but missing for present | Such a terminal has no `anchor`, and the page shows it as *Not known*, with the time at which it was last seen |
| When a second anchor died, its streams were said to fail over | The last anchor still said that it served | The event says so only if most voters answer |
| In an outage, "No terminal has been seen yet" | The page did not ask whether the empty list was complete | It says that none can be listed |
| Single chats left the charts empty | A value with no neighbour makes no line | It is drawn as a dot |

Listing the awaited terminals as missing would bring back a part of [bug 755](bug-755-dashboards-wrong-figures.md). A new state in the JSON was rejected because release 0.4.0's commands could not read it during an upgrade, which is when anchors restart. So they still count under `starting`.

## Tests
`browser/figures.test.js`, `no_stream_is_said_to_fail_over_once_the_quorum_is_lost` and `a_terminal_that_is_only_awaited_is_in_touch_with_no_anchor`.
