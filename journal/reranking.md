# Reranking

## The problem
Cohere's client got 404 from `/v1/rerank`. An operator who had a reranker then tried it as `--embedding-model`, which was the only flag that took such a model.

## The design
A cross-encoder is the same network as an embedding model, with a small head. So a score travels as a vector of one number, and the queue, the worker process, its priority, the limits and the count of tokens are
[those of embeddings](embeddings.md). Three things differ.

| choice | why |
|---|---|
| The reranker has workers of its own | One process for both models would save memory, but a failed download of either would stop both |
| The ledger does not record its files | Applications store vectors, but compare scores only within one answer. Reranking therefore also works while the directory is down |
| The model's files choose between logits and a sigmoid | sentence-transformers does so. Always applying the sigmoid would match Cohere's range, but not a threshold that was tuned with the library |

The tokenizer's own truncation of a pair also pairs every piece that it cut from one text with every piece from the other. Its code shows that two texts of 128 KiB would make over 60,000 such pairs, so each text is cut first.

## Agreement with sentence-transformers 6.4.0
Each model scored 49 pairs through a gateway. They had passages of this manual, empty and padded texts, Chinese, control tokens, and queries and documents far beyond the limit.

| model | pairs that were truncated | largest difference |
|---|---|---|
| cross-encoder/ms-marco-MiniLM-L6-v2, which gives logits | 12 | 0.0000057 |
| cross-encoder/stsb-distilroberta-base, which has a sigmoid | 19 | 0.0000004 |

The heads of DistilBERT, MPNet and XLM-RoBERTa have not been compared. The last two use RoBERTa's code.

Version 7.5.0 of `cohere` read the answers with both its `Client` and its `ClientV2`. Jina's and vLLM's own programs were not run. Nor was Open WebUI with a reranker, whose request and settings were read from the source of 0.12.4.

## Time
No time on a free core was measured. With about 60 busy threads on 32 cores, the idle priority left 20 passages of 100 tokens waiting for 31 s, so a server whose anchor fills every core is a poor place for a reranker.
A request with too many documents was refused in 6 ms.
