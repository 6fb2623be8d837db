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

An anchor's entry stays while the anchor is down, and each cell commits its own copy of the other cells' entries.
A stream that is running when the level rises loses its peers at once. Doubt also stops every job, but only for as long as it lasts, since there is a moment of it whenever a cell is added.

## When the strict server is gone
At first an entry went with its anchor or its cell. We had guessed that operators would set the level everywhere, but an invitation from a directory, a backup on another server and a replaced disk each lost it
([925](bugs/bug-925-cell-invited-from-the-directory-is-open.md), [935](bugs/bug-935-backup-omits-the-privacy-in-force.md)).

| option | why not, or why |
|---|---|
| Only copy the level into invitations and backups | A cell that was invited before the level was set would still open |
| Refuse a removal or a `forget` that would loosen | Those commands are run in emergencies, and a recovery or a new founding would need the same check |
| Keep the entry, and lift it by a new command | An operator who edited every server's settings would see no change, because of a server that was replaced a year ago |
| **Keep the entry until an anchor restarts with another value than it had** | Editing the settings always works, and nothing else does. The ledger must tell a setting that is missing from one that says `open` |

Only values that an operator gave outlive their anchor. Otherwise one removed cell with a local model, whose default is to share nothing, would stop the sharing of a public model for good.

Each secrets folder has a copy in `peer-access.json`, with the id of its ledger. Any other ledger takes it over, unless it knows as much already. That covers a restore, a recovery, a choice and starting afresh by one rule.
A folder that is old can thus bring back a level that was lifted, which costs speed until the setting is changed again. The anchors' logs say when a server that is gone still counts.

## When a cell goes back to an old copy
The others took a cell's latest word for its operator's latest, so one recovery opened the whole service ([968](bugs/bug-968-recovered-cell-opens-the-service.md)).

| option | why not, or why |
|---|---|
| Keep an entry for each of a cell's ledgers | Servers that are restored from images keep their ledger's id |
| Count each cell's edits | Two edits of `share-model` after a rollback would outrank a lost edit of `privacy` |
| **Count the edits of each setting** | The higher revision wins, and then the stricter value. Records can be merged in any order, so every ledger can pass on all that it knows |

The special cases for cells that are silent or gone went with this. An edit in any one cell now lifts a departed cell's choice everywhere.
