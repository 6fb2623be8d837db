# Bug 1331: a gateway that missed a decline applied it to the key's next revocation

## How it showed
The fix for [bug 1103](bug-1103-declined-key-stays-declined.md) left this case open. An operator declines a key's revocation, and later revokes the key again. A gateway that is cut off from the directory hears of that revocation from a cell.
A rollback then loses the revocation, and the gateway reaches the directory again. It gave 200 to the revoked key.

## Cause
A gateway obeys each decline once, when it first hears of it. That is right only if it hears of declines and revocations in the order in which they were made. Revocations reached it through any cell, but declines only through the directory.

## Options
| option | verdict |
|---|---|
| give each revocation an id, which a decline names | The id must travel beside every grant, in logs, links, folders and backups, whose forms 0.3 has fixed. |
| send cells every decline | A gateway would use up a decline at a cell, whose history cannot say which key it concerns, and go on refusing the key. |
| **send a revocation together with the earlier declines of its key** | chosen |

## Fix
Whoever tells a gateway of a revocation first tells it of that key's earlier declines, so the gateway has used those up before it can come to carry the revocation.
The directory has a cell commit their ids before it sends the cell its keys, and an anchor announces new declines before new keys. The gateway has not changed.

## Cost
While a key that was once declined is revoked, each copy of the keys costs a cell one more commit.

## What is left
A cell records declines from ledger version 22 on, so the fix holds once the servers have been upgraded.

## Test
`a_gateway_that_missed_a_decline_does_not_apply_it_to_the_next_revocation`, which also declines the second revocation and sees the key work again.
