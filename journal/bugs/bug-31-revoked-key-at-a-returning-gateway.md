# Bug 31: a revoked API key was served by a gateway that had been away

## How it showed

An independent check kept requests waiting at a gateway that could not reach the anchors, and revoked their key. When
the gateway's links came back, five seconds later, the key read a stored response, deleted another and started new ones.

## Cause

The key was checked once, on arrival, against the gateway's own copy. The request then waited for an anchor, and was
sent although the new link had brought the revocation. The ledger checked only operators' keys.

## Fix

The ledger now refuses a revoked key as it applies a submission, a resume, a cancellation or an erasure, and again as it
admits or revives a stream. A lookup catches up with the leader and then makes the same check. The client gets 401.

A reader that was connected before the revocation could also be sent the tokens that its gateway had missed, in the half
second before its connection was closed. A reply now checks its key before it gives any token, and the tokenizer's
routes catch up with the ledger first, and check it again before they answer.

## Test

- `a_revoked_key_can_neither_start_nor_resume_nor_cancel_nor_erase_a_stream`
- `a_request_is_not_started_if_its_key_is_revoked_while_it_awaits_admission`
- `an_abandoned_stream_is_not_revived_once_its_key_is_revoked`
- `every_anchor_refuses_a_revoked_key_that_its_gateway_still_accepts`
- `the_ledger_is_told_who_erases_a_stream_and_may_refuse_the_key`
- `a_reader_gets_none_of_the_tokens_that_arrive_just_after_its_keys_revocation`
- `a_key_that_was_just_revoked_elsewhere_cannot_use_the_tokenizer`

## Cost

The link's `Act`, and the log's `Act` and `Resume`, now say who asks. There is a new refusal, `Revoked`. A request to the
tokenizer waits for one or two round trips to the leader.

## Independent check

The tokenizer's routes trusted the keys of whichever anchor answered, which could be behind. They now catch up first. No
other way in was found by reading.
