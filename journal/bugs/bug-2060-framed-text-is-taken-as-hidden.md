# Bug 2060: a PDF lost the text inside a frame

## How it showed
It was found by an independent check of the operator's tools. Chromium printed a black table with one thicker border, and the table was left out as hidden. Shadows had the same effect. Release 0.4.0 read both.

## Cause
Such a frame is two outlines that wind the same way. Their areas were added, so the frame passed for a filled box, and its text for black on black. A shadow is a filled box under a clip with a hole, and only a clip's bounds were kept.

## Fix
Paint hides text only if it is known to reach all of its bounds. The shape and every clip over it must be one outline, with the area of its bounds. Any other paint has no known colour.

## Cost
White text on white paper is kept if it is inside such a frame.

## Test
`text_in_a_frame_or_over_a_shadow_of_its_own_colour_is_kept`
