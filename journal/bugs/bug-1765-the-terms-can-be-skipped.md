# Bug 1765: patrons could chat without agreeing to the terms of use

An independent check of the pages found two ways. A gateway that had started before its anchors sent empty settings with its 503, and the page took them to mean that there were no terms. And a page that was open learned of new terms only at its next poll, which it made once a minute, and only while its chat was empty.

## Cause
The page decided alone, from a copy of the settings that could be old or empty.

## The rule, and the fix
A chat begins only under the terms that are in force, and only the gateway knows which those are. The settings now carry a digest of the terms. Until one of a chat's questions has been accepted, the page sends the digest that its patron agreed to, in `X-Draftmesh-Agreed-Terms`.
The gateway has just caught up with the ledger at that point, and answers 409 `terms_not_agreed` if its digest differs. The page then shows the terms, and puts the question back in the box.

So that patrons seldom meet that refusal, End chat fetches the settings at once, a page polls every 3 s in an outage, and the body of a 503 no longer replaces the operator's settings on a page that has some.

Fetching the settings before each first question was rejected. It adds a round trip to the TTFT, and terms could still change between the two requests.

## Cost
One digest when the settings change, and one comparison for a chat's first request. A gateway of release 0.4.0 ignores the header, so the check holds once every gateway has been upgraded.

## Tests
`browser/terms.test.js`.
