# Bug 1059: the chat page can stay blank while gateways of two releases share an address

## How it showed
An independent check of the clients put a gateway of 0.2.0 and a later one behind HAProxy. Two of eight loads stayed blank in TCP mode, and six of eight in HTTP mode.

## Cause
The page's modules have the same addresses in every release, so one load can get some from each.

## Fix
This is open, and no fix has been tried. A balancer that keeps each client on one gateway avoids it.

## Test
`a_pages_modules_have_addresses_that_no_other_release_uses` is expected to fail.
