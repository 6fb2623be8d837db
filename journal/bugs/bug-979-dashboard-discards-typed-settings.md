# Bug 979: the dashboard discarded typed settings after a conflict

**Found by** an independent check of the pages, in Chromium.

**How it showed.** After "someone else has changed these settings; open them again", doing so lost what had been typed.

**Cause.** The form was always filled from the ledger.

**Fix.** After a conflict, the fields that were edited keep their text, and the others get the new settings. A chosen logo must be chosen again.

Three smaller remarks of that check were met too, without tests: a terminal's long name has a tooltip, a failed download of the totals says so, and the totals say what they count.

**Test.** "what was typed is kept when someone else has saved the settings first", in `browser/forms.test.js`.
