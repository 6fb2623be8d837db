# 658: a double with two shortest spellings is refused (open)

**Found by** the independent check of [bug 183](bug-183-numbers-that-doubles-round.md), whose page has the cause and the attempts.

A strict schema gets 400 if its `const` or `enum` lists 659.7173461914062, since llguidance would write 659.7173461914063.
Reading llguidance 1.9.1 again gave nothing new to try: `compile_const` keeps only the double. Accepting the schema would turn a clear refusal into a reply that an exact validator rejects.

**Test.** `a_listed_double_is_accepted_in_either_of_two_spellings_that_are_equally_near` is expected to fail.
