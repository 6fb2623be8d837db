# Bug 157: a thief who joined before the removal was sent the new certificates

## How it showed
An independent check joined a machine of its own to the cluster with a stolen `anchor.pem`. The operator then removed the stolen server's anchor, and ran
`secrets rotate --revoke-old` without `--recipients`. The command sent the new certificates to the thief's machine too.

## Cause
The command doubted only the anchors that had joined since a removal. Anchors [pinned](bug-86-thief-answers-for-a-recipient.md) whichever server the ledger listed.

## Fix
A server is now pinned only if the operator has set it up or named it. An invited server gets its inviter's record. The command sends nothing while any member
is unpinned, and names that member's address. A revocation drops the pins of all but its recipients. At first the operator gave only the address, and the key
was that of the first server to answer there, which was [bug 158](bug-158-thief-at-the-first-meeting.md).

## Test
- `a_thief_who_joined_before_the_removal_gets_no_certificates_though_none_are_named`
- `a_revocation_leaves_no_pin_but_those_of_the_recipients_that_the_authority_named`

## Cost
`--revoke-old` needs `--recipients` if a member was invited from another server, was added by hand, or was invited under an earlier release.

## Independent check
The thief's test fails without the fix. An independent check got new certificates by joining at the address of an invited server before that server had started, and then fixed bug 158.
With that fix it ran the plain command on real processes: on a pilot, on each server of a grown pilot, among founders, on a cluster that was set up by hand, after a
rotation, after replacements under the same name and under another, and after a fresh start. The command succeeded, or changed nothing and gave advice that worked.
The compose file was read and not run.
