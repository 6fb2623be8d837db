# Bug 1059: the chat page could stay blank while gateways of two releases shared an address

## How it showed
An independent check of the clients put a gateway of 0.2.0 and a later one behind HAProxy. Two of eight loads stayed blank in TCP mode, and six of eight in HTTP mode.

## Cause
A page fetched each of its modules by itself, at addresses that were the same in every release, so one load could get some from each. The dashboard did the same.

## Fix
Each page is now one response, with its scripts and styles inside it (`gateway/src/pages/`). Its content security policy allows those by their digests, and no other.
The chat page also carries its own texts, for any that another release's settings lack. The demo page has only one server, and is unchanged.

The pages of 0.2.0 could not be changed, and still asked any gateway for their modules. A gateway of 0.3.0 redirected such a request to the same path and closed the connection, up to 19 times, until the balancer picked a gateway of 0.2.0.

The table gives the blank loads in Chromium behind HAProxy, out of those that got the page of 0.2.0. No load of the new page was blank.

| mode and balancing | one old gateway of 3 | one old gateway of 10 |
|---|---|---|
| HTTP, round robin | 0 of 15 | no load got the old page |
| HTTP, least connections | 0 of 15 | no load got the old page |
| HTTP, random | 0 of 15 | 10 of 15, in 111 loads |
| TCP, round robin | 0 of 15 | 0 of 15 |
| TCP, least connections | 0 of 15 | 0 of 9 |
| TCP, random | 0 of 15 | 0 of 15 |

## Other designs
The first version served the files of 0.2.0 itself. It left no load to chance, but kept a copy of twelve files, about 1,500 lines, only for an old program.
Addresses with a digest in them were rejected. They prevent the mixing, but the other gateway then answers 404, and the page is blank all the same.
A bundler from npm was rejected because the gateway must build without npm.

## Cost
A proxy that adds a policy of its own, such as `script-src 'self'`, blocks the new pages' scripts. The modules may use only the forms of `import` and `export` that `bundle.rs` lists.

## Tests
`a_page_links_to_no_script_or_style_sheet` replaces the test that was expected to fail, which looked for one address.
`browser/upgrade.test.js` uses both pages while every request for a file gets 404.

## The pages of 0.2.0
Such a page stayed blank if 20 requests in a row for one of its files reached upgraded gateways. [Release 0.2 is now refused](../shutting-out-0.2.md), so its gateways never serve beside this release's, and the redirects are deleted.
`a_module_that_a_page_of_release_0_2_asks_for_is_not_found` covers a request that still comes.
