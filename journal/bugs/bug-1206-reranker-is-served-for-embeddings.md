# Bug 1206: a reranker was served as an embedding model

`--embedding-model cross-encoder/ms-marco-MiniLM-L6-v2` started, and gave the mean of a network's hidden states, which was trained only to feed a scoring head.

Its `config.json` says `BertForSequenceClassification`, and nothing read that. Accepting only `...Model` would refuse the plain encoders that are saved as `BertForMaskedLM`, whose vectors applications may have stored.
So `check_purpose` refuses a network with a head that classifies or answers, unless a `modules.json` says how its publisher makes vectors from it. Newer cross-encoders have that file too, and were already refused for their `model_type`.

It has no other cost. The test is `a_reranker_is_refused_unless_its_publisher_says_how_to_make_vectors_from_it`.
