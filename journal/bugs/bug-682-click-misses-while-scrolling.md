# Bug 682: a click on the chat page missed while a reply scrolled it

A browser test showed it now and then, and had been changed to use the keyboard.

## Cause
The page follows a growing reply, so a button could move between the aiming, the press and the release.

## Fix
The conversation holds still for 1.5 s after the pointer moves or presses on one of its controls, or until the click, and then follows the reply again.

## Tests
"a button stays under the pointer while a reply grows, and the page then catches up", in `browser/typing.test.js`. "the warning about an edit stays for as long as the edit does" clicks again.
