# Bug 642: a gateway took the word of a directory that had been replaced

## How it showed
It was a known issue of version 0.2. An independent check cut a gateway and the old directory off, replaced the directory, and added a key. It got 401 there.

## Cause
A directory cannot know that it has been replaced. A gateway also took the layout with the highest revision, which a replaced directory has once it is recovered.

## Fix
A directory's word counts only together with that of a cell which still obeys it. A gateway ignores the layout of a directory that no cell has been heard to obey, while cells obey another cluster.

## Cost
A gateway that reaches the directory and no cell cannot list the keys.

## Test
`a_gateway_takes_no_word_of_a_directory_that_may_have_been_replaced` and `a_gateway_leaves_a_replaced_directory_although_recoveries_have_given_it_the_highest_revision`.
