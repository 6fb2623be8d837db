# Bug 1044: Anthropic's auto-resume middleware got 400

An independent check of the clients found it. `BetaAutoResumeMiddleware` adds `resumption: {"type": "enabled"}` to each request by itself. Release 0.2.0 served those.

## Cause
The field was listed with those that would change the answer. It only allows the server to offer a token with which to go on, and the middleware returns a reply without one as it is.

## Fix
`resumption.type` is ignored. A reply that reaches `max_tokens` ends there and says so. `resumption.token` is still refused, as are the other fields of that check, which an application sets on purpose.

## Cost
None.

## Test
`anthropics_auto_resume_middleware_gets_the_reply_and_is_told_of_its_length_limit`.
