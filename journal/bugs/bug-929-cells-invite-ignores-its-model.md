# Bug 929: `cells invite` ignores `--model` for a removed cell's machines (open)

## How it showed
An independent check of the operator's tools found it. After `cells remove 1`, inviting its running machines with a new model succeeded, and added the old cluster with the old model.

## Cause
`Founders::founded` takes any cluster at those addresses for that of an interrupted run.

## What was tried
No fix was tried. Emptying the machines first avoids it.

## Test
It has none.
