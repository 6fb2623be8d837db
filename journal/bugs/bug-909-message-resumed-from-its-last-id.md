# Bug 909: the transports failed to resume a message from its last id

An independent check of the clients found it. The transport tried twenty times, and said that the stream was cut short.

## Cause
`message_stop` has an id, so a resume from it is empty, and an empty stream looks cut. The transports already asked for one event more in that case, but only for a response.

## Fix
They do the same for a message. It costs one repeated event at each resume.

## Test
The case "a message that is resumed from its last id is empty" in `scripted_gateways.json`.
