# Bug 242: each request took its own copy of the chat page's settings

## How it showed
An independent check of [bug 164](bug-164-corrupt-replica-serves-until-a-checkpoint.md) found that a caller with no key made a gateway hash up to 224 KiB, with the logo, at each request for the page's
settings or for a chat. Each chat also held its own copy of up to 96 KiB of text, for which no account was charged. On a real gateway, 1,500 requests that waited for their bodies added 207 MiB, against 55 MiB after the fix. No release had this bug.

## Cause
The gateway verified and cloned all the settings whenever any part of them was wanted.

## Fix
Requests share one copy again (`gateway/src/upstream/page.rs`). A chat verifies only the system prompt, which it must copy anyway, and an operator's read verifies everything.

## Test
`requests_share_one_copy_of_the_page` and `a_chat_verifies_the_system_prompt_and_not_the_logo`

## Cost
A gateway does not notice damage to the name, greeting, logo or sampling settings that it gives to a browser, until an operator reads them there.

## Independent check
Both tests fail without the fix. The check read every use of the shared copy, and found no chat that takes an unverified system prompt.
