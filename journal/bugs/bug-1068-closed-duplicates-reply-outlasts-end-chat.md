# Bug 1068: End chat left the reply of a closed duplicate on the servers

**Found by** an independent check of the clients.

**How it showed.** A tab was duplicated in mid-reply, Private was pressed, and the duplicate was closed. End chat said "Your chat has been erased", but the duplicate's private copy of the reply could still be fetched. So could the answer to a question that only the duplicate had asked.

**Cause.** Each tab makes its own keys, and kept them only in its `sessionStorage`.

**Fix.** Every key is also listed in `localStorage` under its chat's id, and End chat erases all of its chat's keys. A key is of no use without the chat's credential, which stays in the tab.

**Cost.** The list keeps up to 1,000 keys until End chat. A closed tab that had another chat, or another credential, is still erased only when it next runs, as the manual says.

**Test.** "End chat erases the stream of a duplicate that has been closed", in `browser/duplicates.test.js`.

The fix covered only End chat in the chat's own tab. That of [bug 1097](bug-1097-closed-duplicates-reply-outlasts-other-endings.md) has replaced it.
