# Bug 528: a tool's number was rounded if the model wrote it between tags

## How it showed
An independent tester of the clients found it, with a real model and a template like Qwen3-Coder's. The model wrote an integer of 20 digits as an argument, and the client got a double with other digits, in six calls of six.
A number such as `1e999` came as a string, which did not fit the tool's schema.

## Cause
The gateway parsed each argument and printed it again. Formats that have the model write JSON pass its text on as it is.

## Fix
An argument that is valid JSON is checked, and passed on as the model wrote it.

## Test
`a_number_between_tags_reaches_the_client_as_the_model_wrote_it` fails without the fix.

## Cost
Such arguments keep the model's white space, so the text of a call can differ from that of an earlier release.

## Independent check
An independent tester ran the first case again, and the number was exact in six calls of six. 24 calls with other kinds of argument fit their schemas. The check found bug 558.
