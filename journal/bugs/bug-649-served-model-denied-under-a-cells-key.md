# Bug 649: a served model got 404 under another cell's key

## How it showed
It was a known issue of version 0.2. An independent check of the cells showed the 404, which listed only that cell's model. The transports also left their old key unerased when they took such a key.

## Cause
The gateway passed one cell's refusal on as the service's.

## Fix
A served model gets 503 with the prefix of a cell that has it. Any other gets 404 with the whole list. The transports erase, in the background, an old key under which an attempt may have started a reply.

## Test
`a_key_that_names_a_cell_of_another_model_is_offered_the_right_cell`, and the case "a key whose attempt went unanswered is erased when another is taken" in `scripted_gateways.json`.
