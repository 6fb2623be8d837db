# Bug 986: the chat page could join two replies

An independent check of the clients saw that the page sent no `X-Draftmesh-Reply`. With a scripted gateway that had another reply under the same key, the page joined "Yes" and "terday".

## Cause
Only the transports had been given the tag.

## Fix
A turn saves its first answer's tag, and sends it with every resume, also after a reload. On 410 the page takes a new key, and compares the repeat with what it has shown.

## Cost
None.

## Test
"a resume names its reply, so another under the same key is not joined to it", in `browser/chat.test.js`.
