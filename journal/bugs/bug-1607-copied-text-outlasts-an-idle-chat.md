# Bug 1607: copied text stayed on the clipboard after an idle chat

A review of the manual found it. When a chat ends because its patron has walked away, the page can empty the clipboard only if it has the browser's clipboard permission. The page never asked for that, and the install guide did not mention it.

## What was done
Each copy from the page now checks the permission. If Chromium has not decided it, the page makes the browser ask, and the answer lasts for the profile. Without the permission, the page tells the patron to press End chat before leaving. The install guide has the step, and the manual names the browser's policy.

## What is still open
If the permission is denied, or the browser has none, the text stays until the next key or click on the page. Both `writeText` and `execCommand` need a recent key or click, so a page has no other way.
Forbidding every copy in such browsers would close the gap, but a patron could then not paste a reply into a letter, which is what Copy is for.

## Tests
In `browser/leaving.test.js`, "a copy makes the browser ask for that permission, and without it the patron is warned". "an idle chat's clipboard is emptied although the permission was denied" is expected to fail.
