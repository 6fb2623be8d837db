# Bug 555: `chat_template_kwargs` was ignored with no error

## How it showed
It was a lead that an independent tester of the clients had no time for. vLLM passes this field to the chat template, usually to turn reasoning off. A request with it got 200, and the reply that it would have got without it. That broke promise T12.

## Cause
The field was missing from the list of those that are not supported.

## Fix
It gets 400 unless it is empty.

## Test
`a_bad_or_unsupported_field_is_named_and_reaches_no_anchor` has this case, and fails without the fix.

## Cost
An application that sends the field must stop. `reasoning_effort` controls reasoning.
