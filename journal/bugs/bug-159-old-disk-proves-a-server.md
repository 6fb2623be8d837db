# Bug 159: an old disk of a server could still prove that it was that server

## How it showed
An independent check found two ways to get new certificates with a copy of a server's own key, by intercepting `secrets rotate --revoke-old`:
- A server's disk was lost, and the server was set up again under its name. The command still trusted the lost disk's key.
- An image of a server had been shut out by one revocation. At the next, the thief passed the command's first connection on to the real server, and answered the second.

## Cause
The first key that was met at an address stayed until a revocation. And the connection that ends at a server's own key checked none of the cluster's
certificates, so it took no notice of revocations.

## Fix
Anchors meet each other again every two seconds, and record an address at which a second key appears. The command asks each recipient for that record,
and sends nothing without `--recipients` if a recipient's address is in any.

The command also sends one random challenge on both of its connections to a recipient. An anchor answers with a keyed digest, which a holder of
revoked certificates cannot ask it for. Equal answers show that the holder of the server's key has a good certificate too.

A thief who has both a server's key and a certificate that is not yet revoked cannot be told from that server. So the runbook has the operator replace that key first.

## Test
- `the_disk_of_a_server_that_was_replaced_under_its_name_gets_no_certificates`
- `an_image_whose_certificate_was_revoked_gets_none_at_the_next_revocation`

## Cost
An anchor makes one more connection to each anchor every two seconds. Operators' commands have one more request, and its answer has two more fields.

## Independent check
Both tests fail without the fix. An independent check emptied a server's data folder, and set another up again under its name. The plain command then changed nothing and named that address,
whether it ran on that server or on another. It worked with `--recipients`, and from then on without. Reading the challenge's code found no way for the holder of
a revoked certificate to get an answer. Since the fix of [bug 158](bug-158-thief-at-the-first-meeting.md), `invite` also replaces the lost disk's pin at once.
