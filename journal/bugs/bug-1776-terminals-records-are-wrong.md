# Bug 1776: terminals are blamed, refused or forgiven wrongly

This bug is open. It was found by an independent check of terminals and downloads.

## How it shows
- A peer with four strikes reconnected with its session, and was probed at once. It should have waited 32 s.
- Twelve terminals shared a token with `--terminals 12`. After their router reset their connections, their own dead connections kept them out.
- 32 terminals that served twelve replies were all stopped for 13 s, and got about 30 strikes. Such a pause should be excused.

## Cause
- `speculation/src/peers/pool/sessions.rs` keeps a record only if it has a usable drafter, and a quarantine erases those.
- `anchor/src/peers/joining.rs` claims a place before anything looks at the session.
- The third was not traced. Spare terminals may get the silent ones' jobs before `peers/pause.rs` notices the silence.

## The cure to try
Keep every record that has strikes. Let a session's new connection take over the place of its old one. Judge a pause by the streams that had peers when the silence began.

## Test
`a_quarantined_peer_that_reconnects_with_its_session_keeps_its_strikes` is expected to fail. The other two forms have no test yet.
