# 664: a message's `name` and five other fields were ignored

**Found by** an earlier independent check, and listed as a known issue.

**How it showed.** `name`, `verbosity`, `num_ctx`, `reasoning_format`, `include_reasoning` and `with_pieces` got 200 and changed nothing.

**Cause.** They were in no list.

**Fix.** The five are refused except at harmless values. `name` is refused where it alone tells two speakers of one role apart. Refusing every `name` would break frameworks that name their one agent. Writing it into the text would change a chat's id, under which its privacy is recorded.

**Cost.** A chat among several named agents gets 400 until its client puts the names in the texts.

**Test.** `a_harmful_value_starts_no_stream_but_finds_one_that_was_started_without_heeding_it`, `several_speakers_are_served_if_their_texts_name_them`
