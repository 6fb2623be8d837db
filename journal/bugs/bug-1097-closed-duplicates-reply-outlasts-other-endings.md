# Bug 1097: a closed duplicate's reply outlasted the idle time, and End chat in a third tab

**Found by** an independent check of the pages.

**How it showed.** A duplicated tab asked a second question and was closed. The first tab was left idle, or End chat was pressed in a third tab. The first tab said "Your chat has been erased", but the duplicate's reply could still be fetched.

**Cause.** Only the End chat button erased the streams of duplicates, for its own tab's chat, and it cleared the shared list before other tabs could read it.

**Fix.** Every way of ending a chat goes through `Conversation.end`, which erases all the streams that are listed for that chat. A stream leaves the list when the servers have erased it. Each has a `localStorage` item of its own, so the code that repaired a list which two tabs had overwritten is gone.

An idle tab must not break the reply of a duplicate that is in use, and cannot tell whether that tab is open: Web Locks are missing over plain HTTP, and a frozen tab answers no message. So a tab holds a lease on the stream that it reads, until the reply ends or its own idle time is over. An idle tab waits for the lease before it erases that stream, and says meanwhile that it is erasing. End chat ends every lease.

**Cost.** One write to `localStorage` each second of a reply. A chat whose tabs are all closed leaves its ids and times in the list, which keeps the latest 1,000 streams. Only a tab has its credential, so such a chat is still erased only when one of its tabs next runs, as the manual says.

**Tests.** `browser/duplicates.test.js` tries each of three endings with a running and a whole reply. Beside them is "an idle tab erases the reply of a duplicate in use only once it is whole".
