# Backups

## The problem, and how we knew
The guide said to back up `/etc/draftmesh` and never the data folder, which holds patrons' text. The chat page's settings were only in the data folder. So a pilot that was
restored as the guide said served patrons with a blank system prompt. Putting the folder back also took steps that no page listed, and nothing said which revoked keys it would bring back.

## What goes in the file
We listed what each party holds, and what must match for it to go on working unchanged.

| party | holds | so the backup needs |
|---|---|---|
| a terminal | a join token, which contains the authority's certificate | that authority, an anchor's certificate and key, and the token's digest |
| an application or a browser | an API key, and `authority.pem` or a public root | the key's digest, and the gateways' certificates, the operator's own included |
| a patron | nothing | the page, and the settings, above all the privacy level |
| the operator | an operator key, and perhaps the authority's key | the authority's key if it was never moved, since it would be lost with the server |

## Options
- **Only the keys and the page.** The file would hold no secret, but would be useless alone: without the certificates every terminal needs a new token. Rejected.
- **A tar archive of `/etc/draftmesh`.** It has no checksum and no version, may be behind the ledger, and names the old servers' numbers and cluster id. Unpacking it as root also trusts its paths. Rejected.
- **One line with a version and a BLAKE3 digest, and then JSON.** Chosen. The digest is checked before anything is parsed, and a test cuts and changes the file at every byte. Unknown fields are ignored,
  so a later release can add some. The digest shows accidents and not forgery, so names and certificates are checked too.
- **Encryption.** A passphrase is one more thing to lose on the day of a restore. `draftmesh backup -` can be piped to any tool that encrypts.

## Restoring is founding
`restore` is `init` with the backup's secrets, so it shares that code, and a restored cluster has a new id. It never imports into a running ledger.

- It refuses if the data folder has any file but the server's key. The anchor's own test for an empty disk was considered, but that counts a corrupt log as none, and such a log may still be the only copy.
- It asks the old anchors, and refuses if one has a ledger. Otherwise the loss of one server could end in two clusters with the same keys.
- A surviving secrets folder is combined with the backup and not replaced, because it may have later revocations. That also makes every step safe to repeat.
- A note in `/etc/draftmesh` names the restore until the cluster serves. Without it, a repeat would take its own new ledger for a reason to refuse.

A backup cannot know of later revocations. So the command lists every key, and [the operator says which are to work](bugs/bug-1350-restore-revives-revoked-keys.md) before the cluster serves a single request.
