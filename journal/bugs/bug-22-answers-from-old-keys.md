# Bug 22: a gateway that had not caught up gave definite wrong answers

## How it showed

In an independent check, a gateway that had been away gave 401 to a key that had been confirmed, and 404 to a request to
revoke that key. It also returned old page settings, and began chats under an old system prompt. Clients do not retry
any of those answers.

## Cause

The gateway answered from its own copy of the keys and the page, and had no way to tell that the copy was old. Being
linked to an anchor that serves does not show it, since the gateway may just have been paused, or the anchor may be
behind.

## Fix

A gateway can now ask an anchor to catch up with the leader, and to send any change before its answer. It does so before
it refuses a key that it has never heard of, lists keys or models, returns the page's settings, or puts the system
prompt before a chat. If there is no answer in 4 s, the client gets 503. The status and its history do not wait, since
they are needed in an outage.

One question serves every request that arrived before it was sent. For requests that no quota covers, such as those with
bad keys, a gateway asks at most 50 times a second. A question writes nothing to the log.

The chat page's `settings.json` and logo get 503 too, but with what the gateway last heard as their body, so that the
page can still draw itself in an outage.

## Test

- `a_gateway_that_cannot_catch_up_gives_no_answer_from_its_old_copy`
- `a_key_that_was_just_added_elsewhere_is_accepted`
- `a_key_that_was_just_revoked_elsewhere_lists_no_keys_settings_or_models`
- `a_chat_begins_under_a_system_prompt_that_was_just_saved_elsewhere`
- `an_answer_to_a_question_that_was_sent_before_a_request_arrived_does_not_refuse_its_key`
- `a_flood_of_bad_keys_asks_the_ledger_at_most_fifty_times_a_second`

## Cost

The link has two new messages. A chat that gets the operator's system prompt waits for one or two round trips to the
leader before it is opened. That was not measured. Other requests to start or read a stream wait no longer than before.
During an outage, `/v1/models`, the list of keys and the page's settings get 503, and so does a wrong key.

## Independent check

It read every route for answers from the old copy. Every key that a command or the dashboard makes has a form that the
gateway waits for. `/operator/status` still listed the keys at a gateway that was cut off, and now lists none unless a
serving anchor has just reported (`the_status_names_no_keys_while_no_anchor_reports_that_it_serves`).
