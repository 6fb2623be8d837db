# Bug 1653: a recurrent model's replies paused for up to 3.8 s after a kill

This bug is open. It was seen in [the work on recurrent states](../recurrent-state.md).

## How it shows
After an anchor was killed, replies paused for 2.0 to 3.8 s, where 2 s is promised. The machine was busy.

## Cause
It has not been traced, and the pause has never been measured with a model of true size on an idle machine.

## The cure to try
Measure that first, with the time of the import apart from that of the prefill.

## Test
There is none. The stand-in's recurrent state is tiny, so only a large real model could show it.
