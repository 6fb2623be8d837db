# Bug 1207: End chat said "erased" while a closed tab's reply ran on

## How it showed
A patron asked in a second tab, closed it in mid-reply, and pressed End chat in the first. The page said that the chat had been erased. The second tab's reply ran on, open to peers, and was then kept for the retention.

## Cause
Each chat has a credential of its own, in its tab's `sessionStorage`, and only that credential could erase its streams. A duplicate has a copy of it, but another tab has none.

## Options
| option | why not |
|---|---|
| Keep the credentials in `localStorage` | That outlives the browser. A credential also names the chat's cache scope, so the next patron could test guesses at what was asked. |
| Share one credential through a session cookie | Browsers restore session cookies, with the same result. |
| Only change the message | The manual promises that End chat erases every tab's chat from the servers. |

## The cure
The gateway gives each patron an *eraser*, in a header of `/v1/models`, which the page already asks for. It is the patron's id, a digest of the secret, and is accepted only for `DELETE`.
The shared list of streams holds it beside each key, and End chat erases every stream of the visit with it. No ledger or link changed.

## What is left
A chat under an API key has no eraser, and a gateway of 0.3 neither gives nor accepts one. The page then says that the servers will erase the chat by themselves, which is true.

## Tests
"End chat erases the running reply of another chat whose tab has been closed", and `a_patrons_eraser_can_do_nothing_but_erase_and_a_key_has_none`.
