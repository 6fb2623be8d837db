# Bug 690: `anchors list` stayed silent for longer than its `--wait`

## How it showed
It was a known issue. With a certificate that the anchors refused, the command printed nothing for ten seconds.

## Cause
Each request was retried for a fixed time, whatever `--wait` said.

## Fix
`--wait` now bounds it, down to a second, and after a second the command says what is wrong. `drain`, `resume` and `remove` share the code.

## Test
`the_list_of_anchors_gives_up_after_its_wait_if_its_certificate_is_refused`.
