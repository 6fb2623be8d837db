# 745: a deeply nested schema was accepted and not enforced

**Found by** an independent check of the guards.

**How it showed.** A schema 100 levels deep got 200, and the reply was any JSON, such as `8`. So did a shallow one whose `propertyNames` listed `$serde_json::private::RawValue`.

**Cause.** Rewriting a dictionary adds a level, and turns listed keys into members' names. The result was parsed again with `unwrap_or_default()`, so a failure became `null`, which constrains nothing.

**Fix.** `JsonSchema::new` fails unless its text can be read again, and the request gets 400. A reserved key is not rewritten. Five other places in the crate turned a schema's parse error into a default: three now return it, and the two that only describe a tool come after `check_readable`. The gateway also took `strict: "true"` for false, and a malformed `allowed_tools` for an empty list. Both get 400 now.

**Cost.** Each schema is parsed twice more. A tool that is not strict is refused too if it is this deep.

**Test.** `a_schema_of_any_depth_is_enforced_or_refused`, `what_cannot_be_read_is_refused_and_not_taken_for_its_default`
