# Bug 27: during a change of model, the new model answered requests for the old one

## How it showed
Requests that named the old model, and that arrived while the anchors were restarting, got 200 with the new model's text. After a change, stored
responses gave the new model's name as their own.

## Cause
The gateway checked the name once, and then waited for an anchor. The name was neither sent to the anchor nor stored with the stream.

## Fix
The name goes with the request, and is checked against the names under which anchors have joined the ledger with its present model. A stream keeps
the name of the model that made it, and every answer takes the name from the stream. A repeat that names the old model still finds its reply. One that names
another model than its stream's gets 422, like any other change of the body. `/tokenize` and `/detokenize` check the name again once they have their answer.

## Test
`a_request_that_names_the_old_model_is_not_given_to_the_new_one`, `a_request_that_names_a_model_gets_no_reply_of_another` and
`a_repeat_names_the_model_that_made_its_reply`. An earlier test expected the new model to answer a request that named the old one. It now asks for `default`.

## Cost
`OpenStream`, `Opened` and the ledger's record of a stream carry the name, and there is a new kind of refusal.

## Independent check
An independent check repeated the case, and asked for the old model's name after a change by hand, which got 404. It found nothing.
