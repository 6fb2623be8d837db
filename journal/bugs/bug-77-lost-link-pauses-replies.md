# Bug 77: the loss of one gateway's link to one anchor paused replies

## How it showed
An independent check dropped all packets between one gateway and one anchor. Replies paused for 0.4 s, against 0.1 s with no
fault. The promise is that this adds no pause.

## Cause
A gateway followed each stream through one anchor, and moved to another only when that link had been silent for 400 ms. Any
timeout would leave some pause, and a shorter one would close healthy links on a busy machine.

## Fix
Every anchor has the committed tokens, so a gateway now asks a second one to send each running stream too
(`gateway/src/upstream/backup.rs`). The transcript already dropped repeats, so whichever copy comes first is used. A backup is replaced as soon as its
link fails, or its anchor becomes the stream's first source. In the same check, the longest gap was then 0.11 s in both of two cuts.

A new request that is sent on the silent link still waits 250 ms before another anchor is asked. That delays its first token, and
pauses no reply.

## Test
`a_reply_does_not_pause_when_the_link_to_its_anchor_goes_silent`,
`a_backup_moves_when_it_fails_or_takes_over_and_ends_when_the_client_leaves`,
`a_backup_that_found_its_stream_abandoned_is_asked_again` and `any_anchor_sends_a_whole_reply_as_its_backup`.

## Cost
The link has two new messages, `Backup` and `EndBackup`. Every token of a running stream is sent to its gateway twice, and each
stream is named in two anchors' heartbeats. The effect on speed was not measured.

## Independent check
Reading found no way for a backup to repeat a token, or to bring those of an earlier stream with the same id. The doubled traffic is one cause of
[bug 101](bug-101-tokens-swamp-a-gateway.md).
