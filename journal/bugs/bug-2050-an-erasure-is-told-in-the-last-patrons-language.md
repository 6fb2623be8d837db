# Bug 2050: the news of an erasure stayed in the last patron's language

An independent check of the chat page found "Su chat ha sido borrado." under the next patron's English terms. The line is in the language of the patron who is leaving, so that they can read it, and nothing ever replaced it.

It now changes to the page's language after 20 s, and goes when the next patron agrees to the terms.

The test is "the news of an erasure does not stay in the last patron's language", in `browser/arriving.test.js`.
