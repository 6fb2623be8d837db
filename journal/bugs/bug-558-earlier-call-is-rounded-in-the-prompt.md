# Bug 558: a number in an earlier call was rounded in the next turn's prompt

## How it showed
An independent tester of the fix of [bug 528](bug-528-tagged-argument-is-rounded.md) found it. A chat held a call with an integer of 20 digits, and the prompt showed the model
`8.901410321111851e+19`. With a number such as `1e999`, the template was given the arguments as a string. One that expected an object refused the chat, which then got the fallback format for tools.

## Cause
Templates are given a call's arguments as an object, and the numbers in that have 64 bits.

## Fix
A number that parsing would change is given to the template as a placeholder, and its text is put back into the rendered prompt. The placeholder is an
integer, so a template that asks for a value's type still finds a number. It begins with a digest of the chat, so a caller's text does not spell it.
The text is put back in the sandbox, under its limits. Other numbers are written as Python writes them, as before.

## Test
`a_number_in_an_earlier_call_is_shown_with_all_its_digits` fails without the fix.

## Cost
A chat with calls is hashed each time that it is rendered, and its arguments are read three times instead of once. A fraction with more digits than a double holds keeps them,
although Python would round it. A template that did arithmetic on such a number, or cut its digits, would work on the placeholder.

## Independent check
9,000 random numbers kept their values in three formats of calls. A long number in a tool's schema is still rounded in the prompt, which was not followed up.
