# Bug 1215: images and files got a parser's message

## How it showed
An independent check attached a picture in Open WebUI, which showed its user "unknown variant `image_url`". With a picture of 3 MB, the advice was to shorten the conversation.

## Cause
Nothing looked for attachments. A small one failed to parse, and a large one was refused for its length before any parsing.

## Fix
`gateway/src/request/attachments.rs` finds them in every body that is parsed, and the refusal names the part and says that the service only handles text.
A body that is too long is scanned as it is thrown away. Parsing it instead would need the memory that the limit is there to protect.

## Cost
The scan knows no structure, so it takes a tool's argument `"type": "image"` for an attachment. That changes only the wording of a 413. A body of over 32 MiB is not read to its end, so its client may see a reset.

## Tests
`an_attachment_of_any_size_is_told_that_only_text_is_handled` and `an_attachment_is_found_however_its_body_is_cut_up_and_text_about_one_is_not`.
