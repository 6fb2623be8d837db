# Bug 1652: replies in other cells paused while one cell had no power

This bug is open. It was seen in [the independent check of release 0.4](../check-of-release-0.4.md).

## How it shows
While one cell had no power, 34 readings in other cells paused for 1.0 to 1.6 s. The machine had a load of 218, and the same seed passed on a quiet one.

## Cause
It has not been traced. All the cells shared that machine's processors and its disk.

## The cure to try
Repeat the run with each cell on its own machine, or at least on its own disk.

## Test
There is none, since it has shown only on an overloaded machine.
