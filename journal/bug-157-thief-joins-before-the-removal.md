# Bug 157: a thief who joined before the removal was sent the new certificates

## How it showed
An independent check joined a machine of its own to the cluster with a stolen `anchor.pem`. The operator then removed the stolen server's anchor, and ran
`secrets rotate --revoke-old` without `--recipients`. The command sent the new certificates to the thief's machine too.

## Cause
The command doubted only the anchors that had joined since a removal. Anchors [pinned](bug-86-thief-answers-for-a-recipient.md) whichever server the ledger listed.

## Fix
An anchor now pins a server only at an address that the operator has given: that of a founder in its settings, or one that was given to `invite` in its folder.
An invited server gets its inviter's record. The command sends nothing while any member is unpinned, and names that member's address. A revocation
drops the addresses of servers that have been removed.

## Test
- `a_thief_who_joined_before_the_removal_gets_no_certificates_though_none_are_named`
- `a_founder_that_was_removed_is_expected_no_more_after_a_revocation`

## Cost
`--revoke-old` needs `--recipients` if a member was invited from another server, was added by hand, or was invited under an earlier release.

## Independent check
None yet.
