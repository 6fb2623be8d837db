# 659: a tool that is not strict could be refused

**Found by** an earlier independent check, and listed as a known issue.

**How it showed.** A `$ref` that led only to itself got 400 with "NoExtensionBias". An integer with a `multipleOf` of 3.14159 was reported too. That refusal did not repeat, but a range with no such multiple showed the same dead end.

**Cause.** llguidance compiles both. The trial's random walk met the dead end in the whole grammar, and evidently not in the schema alone, so it had no keyword to leave out.

**Fix.** A cycle of references is a known fault. An integer's step is made whole, so that llguidance sees an empty range when it compiles.

**Cost.** None. A schema that is simply too costly, such as a pattern with a `minLength` of a billion, is still refused, as the manual says.

**Test.** `a_tool_is_served_although_its_references_only_lead_to_each_other`, `an_integer_with_a_fractional_step_has_no_dead_end`
