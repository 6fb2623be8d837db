# Bug 1059: the chat page could stay blank while gateways of two releases shared an address

## How it showed
An independent check of the clients put a gateway of 0.2.0 and a later one behind HAProxy. Two of eight loads stayed blank in TCP mode, and six of eight in HTTP mode.

## Cause
A page fetched each of its modules by itself, at addresses that were the same in every release, so one load could get some from each. The dashboard did the same.

## Fix
Each page is now one response, with its scripts and styles inside it (`gateway/src/pages/`). Its content security policy allows those by their digests, and no other.
The chat page also carries its own texts, for any that another release's settings lack. The demo page has only one server, and is unchanged.

The pages of 0.2.0 cannot be changed, and still ask any gateway for their modules. So those addresses now give exactly what 0.2.0 gave, and `pages/0.2.0` keeps the twelve files that have since changed.

Addresses with a digest in them were rejected. They prevent the mixing, but the other gateway then answers 404, and the page is blank all the same.
A bundler from npm was rejected because the gateway must build without npm.

## Cost
A proxy that adds a policy of its own, such as `script-src 'self'`, blocks the new pages' scripts. The modules may use only the forms of `import` and `export` that `bundle.rs` lists.

## Tests
`a_page_links_to_no_script_or_style_sheet` replaces the test that was expected to fail, which looked for one address. `a_page_of_the_previous_release_gets_its_own_files` compares the old addresses with the release's digests.
`browser/upgrade.test.js` uses both pages while every request for a file gets 404.
