# Bug 1067: the chat page said "Private now" while peers drafted its reply

**Found by** an independent check of the clients.

**How it showed.** Every terminal left for some seconds in mid-reply, and the page was reloaded. It said "Private now", but resumed its open stream, and the returning peers drafted 38 of the 243 later tokens.

**Cause.** The notice gave the level that the next question would get, which is private while there are no peers. A running reply keeps the level that it was asked for.

**Fix.** The notice gives the less private of the two. There is no cost.

**Test.** "the notice goes by a running reply, if that is less private than the next will be", in `browser/page.test.js`.
