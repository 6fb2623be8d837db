# What peers may have

Each anchor decided alone what its peers got: by its own flags, and by whatever keys it had last seen. So one server with a missing setting, or one that had missed a revocation, undid the rest.
The options below were compared by reasoning. Only the chosen ones were built.

## Knowing that a join token is still good
| option | why not, or why |
|---|---|
| Admit peers while the anchor is serving | A drained anchor does not serve, but still runs streams. A paused process believes that it serves when it wakes. And a follower can lag behind a token that was just added |
| Read from the leader for each connection | A flood of wrong tokens would become a flood of reads, and joined peers would not be covered |
| **A confirmation every 250 ms, good for 2 s** | It gives a time before which the keyring has every change, on the monotonic clock. An unknown token waits for the next one, so any number of peers cost the same four reads a second |

When the confirmation runs out the anchor hangs up. Keeping the connections and stopping only the jobs would have saved reputations, but the promise is that every node hangs up on a revoked token within two seconds.

## Telling terminals where the anchors are
The answer to a question about models ends in an optional field, so nothing can be added to it, and an earlier terminal takes any refusal there as lasting.
So a peer asks for the addresses with a header, and gets them in a text message on any path. A stale anchor closes such a connection with the WebSocket code 1013, after which earlier terminals ask elsewhere too.

## One privacy level, and one choice of weights
| option | why not, or why |
|---|---|
| Refuse an anchor whose settings differ | No setting could then be changed one server at a time |
| Keep the level in the ledger, and change it by a command | The flags would stop meaning what the manual says, and a restore would need to carry one more thing |
| **Each anchor commits its own, and the strictest binds** | One restart tightens the whole service, and only restarting all loosens it. A missing setting changes nothing |

An anchor's entry stays until the anchor is removed, and each cell commits its own copy of the other cells' entries. So no failure loosens anything, and the directory needs no state for this.
A stream that is running when the level rises loses its peers at once. Doubt also stops every job, but only for as long as it lasts, since there is a moment of it whenever a cell is added.
