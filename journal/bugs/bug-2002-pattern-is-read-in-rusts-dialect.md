# Bug 2002: a pattern was read in Rust's dialect

**Found by** an independent check of the clients, which had Node.js judge the replies to random patterns.

**How it showed.** A strict schema with the pattern `^[^;&&|]{1,4}$` got the reply `";;;;"`. Other patterns with `--`, `~~`, a nested `[`, `\A` or `\z` also got replies that JavaScript rejects.

**Cause.** JSON Schema's patterns are JavaScript's, and llguidance parses them with `regex_syntax`. There `&&` in a class is an intersection, so this class excluded nothing. The meanings of `.` and `\s` were corrected already, but the syntax was not.

**Rule.** A pattern has JavaScript's meaning, or is not enforced at all.

**Fix.** Every pattern, for values and for keys, is respelt before anything else parses it. Each class is split into members and ranges by JavaScript's rules, and its `[`, `&`, `~` and `-` are escaped. Syntax of other dialects that JavaScript would read as something else is refused, and a tool that is not strict loses such a pattern. Inline flags stay, since JavaScript has no other reading of them.

A stream's grammar is recorded with it, so no running or stored reply changes. New requests get these rules with version 3 of prompts, so that two releases never write different grammars for one request.

The same random patterns were then run again. Of 2,211 that were served, none that is valid with the flag `u` got a wrong reply. Node.js still rejected a reply to 31 that it can compile only without that flag. The 25 that were read involve `\p{L}`, `\u{41}` or a character beyond 16 bits, which keep the meaning that they have with it.

**Options that lost.** Reading `\A` as the letter A, as JavaScript does without the flag `u`, would be correct and would surprise everyone who wrote it. Keeping Python's meaning would break the reply for any validator that does read it so.

**Cost.** A strict schema with `\A`, `\z` or `[[:alpha:]]` now gets 400, and most of those errors say what to write instead.

**Tests.** `a_class_is_read_as_javascript_reads_it`, `a_pattern_that_javascript_would_read_otherwise_is_refused_if_strict` and `earlier_prompts_keep_their_grammars`.

## Bug 2005, found on the way

Two key patterns that were rewritten to one spelling became one entry, and the first one's schema was lost. Both schemas now apply. The test is `patterns_that_come_to_be_spelt_alike_both_hold`.
