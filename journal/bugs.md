
## A peer guessed from the wrong text when a new job was a prefix of its last
`Drafting` told the draft model to cut its context only when it also had tokens to add. A job that began
with nothing new (the same request again, or the same audition) left the old tail in place, and every guess
was made as if it followed that tail. A test of simulated peers found it: a peer that ran the anchor's own
model was wrong about its second job. The first diagnosis, a lucky garbage token, was wrong, and the
test that had been loosened for it is strict again. The context is now cut before any guess.
