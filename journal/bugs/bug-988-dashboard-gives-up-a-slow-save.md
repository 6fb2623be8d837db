# Bug 988: the dashboard gave up a save whose upload took over 15 s

An independent check of the clients saw it by reading. Each save carries the logo, which is up to 175 kB and takes 22 s at 64 kbit/s.

## Cause
The time limit made no allowance for the body, as in bug 904.

## Fix
Both pages add `uploadMs`, up to the 30 s that a gateway allows.

## Cost
A large save to a silent gateway fails after 45 s, and not 15 s.

## Test
"a save is given as long as a gateway allows for its upload", in `browser/forms.test.js`.
