# 658: a double with two shortest spellings is refused (open)

**Found by** the independent check of [bug 183](bug-183-numbers-that-doubles-round.md), whose page has the cause and the attempts.

A strict schema gets 400 if its `const` or `enum` lists 659.7173461914062, since llguidance would write 659.7173461914063.
Reading llguidance 1.9.1 again gave nothing new to try: `compile_const` keeps only the double. Accepting the schema would turn a clear refusal into a reply that an exact validator rejects.

Three ways to make the grammar spell the number as the schema does were then checked against llguidance's source. None was built.

- Replacing the number after compilation needs a lexeme's expression, which is private.
- A `multipleOf` that leaves only the wanted digits overflows in derivre, however it is written, because of its 13 decimal places.
- A Lark literal has any spelling, but `%json` cannot refer to a Lark rule. Every object, array, union and reference on the way to the number would need a compiler of our own.
  The gateway would also have to pass the spelling on, and keep such a request from anchors of 0.2.0. This is the one way left, short of changing llguidance.

**Test.** `a_listed_double_is_accepted_in_either_of_two_spellings_that_are_equally_near` is expected to fail.
