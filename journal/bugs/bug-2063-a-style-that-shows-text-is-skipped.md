# Bug 2063: text was left out because the rule that shows it was not understood

## How it showed
It was found by an independent check of the operator's tools. A page hid a paragraph by one class, and showed it on wide screens by another that had an escaped colon. The paragraph was left out as hidden. So was text shown by a range of widths, by `:first-of-type`, or by a rule that outranks a layer. Release 0.4.0 kept it.

## Cause
A selector or a query that was not understood counted as false, and layers had no order.

## Fix
Text is hidden only if no doubtful rule could show it. Such a rule is taken to reach every element that has the types, classes and ids that it names. If it would show that element's text, the text is kept and named. A doubtful rule that hides is named too.
Ranges of widths, the order of layers, and declarations beside nested blocks are now applied, since doubting them all would keep too much. An animated element is not hidden by its opacity.

## Cost
A broad doubtful rule, such as `main > :not(p) { display: block }`, keeps text that a browser may hide, and the operator is told.

## Test
`text_is_kept_if_a_rule_that_is_not_understood_may_show_it`, `a_rule_that_is_not_understood_shows_only_what_it_could_reach` and `ranges_layers_nesting_and_fading_in_decide_what_is_shown`
