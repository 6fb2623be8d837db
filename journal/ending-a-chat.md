# Ending a chat on a shared terminal

## The problem
An independent check at 5c974819 found a patron's text after End chat in two places. It was on the clipboard, unless it had been
copied with the Copy button since the last reload. And it was in a duplicated tab, which has its own copy of `sessionStorage`.
The same check lost two turns to an edit that the service refused.

## Other tabs
| option | why not, or why |
|---|---|
| Tell the other tabs, through a `BroadcastChannel`. | A tab that is discarded, closed or showing another site never hears the message. |
| Keep the chat in `localStorage`, so that there is one copy. | If the patron just closes the browser, the text stays on disk until someone opens the page again. |
| List the ended chats in `localStorage`. | The list must be kept for as long as a tab can be reopened, and clearing it brings chats back. |
| Encrypt the chat, with its key in `localStorage`. | This would also hide a closed tab's text from the developer tools. But WebCrypto is asynchronous and missing over plain HTTP, and a browser does not promise to overwrite the deleted key in its files. It was not built. |
| **Keep one random id in `localStorage`, and show a chat only while the id is the one that it began under.** | Chosen. End chat removes the id, so a tab needs to have heard nothing, and lost storage ends chats instead of reviving them. |

The idle time stays with each tab. With one deadline for all tabs, the next patron's typing would keep alive a tab that the last
one had closed.

## The clipboard
Chromium 156 answers `writeText` with "Write permission denied" once the last key or click is a few seconds old, unless the site
has the clipboard permission. That is always so when the idle time runs out. So the time at which the clipboard is due is kept in
`localStorage` until some tab has emptied it, and the page refuses a paste meanwhile. The earlier test missed this, because it
granted the permission in order to read the clipboard. The new ones paste into another page.

Emptying the clipboard after every chat would be simpler. But on a patron's own computer, the click that comes before a paste
would then destroy what they had copied elsewhere.

## Edits
An edit used to erase the turns that it replaced and then ask. Now they are set aside in the saved chat until the first token
comes, so a refusal, Stop or a reload before that loses nothing. Retry had the same fault, and takes the same path.

## Why patrons were told that the service was full
The check also saw one patron of six get 429 beside a system prompt of 2,700 tokens. The message named no limit, so that run's cause
is not known. The first guess was the KV cache, and was wrong: six such chats reserve 5% of it. With the limit in the message, six
patrons at one address asked SmolLM2-135M on three anchors of one thread each:

| system prompt | instructions | other callers | refused | limit |
|---|---|---|---|---|
| not cached | AVX2 | none | 0 | |
| not cached | portable | none | 3 | every anchor had more than 5 s of prefill waiting |
| not cached | AVX2 | one request with a key, just before | 5 | the address's share of prefill |
| cached | AVX2 | one request with a key, just before | 0 | |

Both refusals come from the first prefill of the system prompt, which is charged to whoever asks first. They end once it is cached,
and the page keeps asking meanwhile, so admission was left as it is.
