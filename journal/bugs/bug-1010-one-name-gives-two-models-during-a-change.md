# Bug 1010: one name gave two models during `draftmesh model`

## How it showed
A comparison of the manual with the promises found it. While a model was replaced by another of the same name, one request and seed got either of two texts. The fix for [bug 936](bug-936-restarted-cell-has-other-weights.md) had only documented that.

## Cause
A cell with the new model was allowed the name at once, although other cells still served the old one under it.

## Fix
With its permission, such a cell is told which cells have the old model. While its own layout shows any of them serving, it takes only requests for `default`. So the name changes its meaning with the order that drains the last of them.

Refusing the change would have been simpler, but the manual has operators change a chat template in just this way.

## Cost
Until then, requests that give the name have fewer cells to go to, as they do when the new model has another name.

## Test
`while_a_model_is_replaced_by_a_namesake_the_name_gives_the_old_one_until_none_serves_it`.
