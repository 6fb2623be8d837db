# Tools that we did not write

If we have misread the OpenAI API, our own test clients share the mistake and cannot find it. So two outside tools were
run against `up`, unmodified: llm-comply 0.5.0 and aiperf 0.13.0, each from `pip install`. They are not in the test
command; the two openai SDKs are (Python 3.77.0, and Node 6.49.0, since version 7 needs Node 22).

    url=$(jq -r .url draftmesh-data/cluster.json) key=$(jq -r .api_key draftmesh-data/cluster.json)

## llm-comply

    llm-comply --format open-responses -u $url/v1 -k $key -m stand-in
    llm-comply --format openai-chat    -u $url/v1 -k $key -m stand-in

| format | first run | now | still failing |
|---|---|---|---|
| open-responses, 13 cases | 7 passed | 10 passed, 1 skipped (reasoning) | tool calling, image input |
| openai-chat, 9 cases | 5 passed | 6 passed, 1 skipped (reasoning) | tool calling, image input |

Tools and images are refused by name, on purpose. The two compaction cases pass because they accept a 404, one of them
with a warning: there is no compaction here. What the first run found:

- **A request after an early refusal hit a broken pipe.** A real bug: see [bugs.md](bugs.md).
- A request with no `model` must get 400. We had served it, as a kindness. Now it is refused, and `default` names the
  served model for clients, such as the chat page, that do not care which it is.
- `POST /v1/responses/compact` got 405, since `compact` passed for a response's id. It now gets 404.
- A chat's message lacked `annotations`.

The served `/openapi.json` also passes `openapi-spec-validator`.

## aiperf at 400 streams

aiperf loads a tokenizer even when the server counts the tokens. Any will do; ours was a byte-level BPE trained on the
corpus with `tokenizers`, and saved with `PreTrainedTokenizerFast.save_pretrained`. A path fails to load if
`HF_HUB_OFFLINE` is set to anything. To leave no doubt about the workload, aiperf is given `bench`'s very requests,
by a small program that is kept at commit 9f69e83:

    cargo run --release -p draftmesh-lab --example aiperf_input 1 3000 >peak.jsonl
    draftmesh up --fleet benchmark/fleet-600.json --pacing sleep
    aiperf profile --url $url --api-key $key --model stand-in --endpoint-type chat --streaming \
        --tokenizer ./tokenizer --use-server-token-count --input-file peak.jsonl --custom-dataset-type single_turn \
        --dataset-sampling-strategy sequential --concurrency 400 --concurrency-ramp-duration 8 --request-count 3000 \
        --workers-max 12 --record-processors 4 --ui-type none --no-gpu-telemetry
    draftmesh bench peak --arm mesh --seed 1 --pacing sleep

The two ran side by side, each on its own cluster, sharing 24 cores with builds and tests: the load average was 70 to
140, so none of these figures is a result for the mesh. All three runs that were made are here; the first had 6
workers. No request failed. `bench` measures requests 800 to 1,799, while aiperf's table takes in the ramp and the tail
as well, so the same thousand were also picked out of its `profile_export.jsonl`, by `session_num`.

| run | | ms a token, p50 | p99 | first token, p50 | p99 | tokens a pass | guesses accepted |
|---|---|---|---|---|---|---|---|
| 1 | `bench` | 34.7 | 40.0 | 160 | 477 | 1.91 to 2.01 | 68 to 69% |
| | aiperf, the same thousand | 35.8 | 40.6 | 231 | 674 | | |
| | aiperf's table | 34.1 | 40.9 | 174 | 638 | not shown | not shown |
| 2 | `bench` | 36.3 | 42.3 | 180 | 553 | 1.96 to 1.97 | 68% |
| | aiperf, the same thousand | 36.3 | 43.2 | 189 | 611 | | |
| | aiperf's table | 34.9 | 53.7 | 199 | 870 | 1.90 | 68% |
| 3 | `bench` | 44.0 | 50.8 | 302 | 774 | 1.65 to 1.84 | 65 to 67% |
| | aiperf, the same thousand | 41.6 | 48.3 | 317 | 922 | | |
| | aiperf's table | 38.1 | 47.3 | 274 | 888 | 1.92 | 66% |

On the same requests, time per token agrees within 6% at p50 and at p99 in every run. **The wait for the first token
did not agree within 10% in these runs:** aiperf's is 5% longer at p50 in two runs and 44% in the other, and 10 to 41% longer at
p99. In the first run aiperf warned that its event loops ran up to 300 ms late, which would explain it. Its whole-run table strays further (27% at p99 in run 2), as the load changed.

A fourth run, at `29b9482` on a calm machine and with the tools one after the other, bears the explanation out. On the same
thousand, aiperf gave 31.6 and 34.1 ms a token at p50 and p99, and `bench` 31.4 and 34.5. For the first token they gave 134 and
431 ms, and 140 and 415. All four agree within 5%.

Its draft statistics took two changes. It needs `acceptance_histogram`, whose sums must equal the other counts exactly.
Run 1 had that and still showed nothing, with no warning: aiperf takes statistics that come twice for a request with
`n` above 1, and we sent them with the last token and again with the usage. They now come once.

With `--endpoint-type completions` and `responses`, 1,200 synthetic requests at 400 streams had no errors. The first
shows the draft statistics. For the second, aiperf reads none, and reads usage only from `response.completed`; so for
replies cut by `max_output_tokens`, which end with `response.incomplete`, it reports no figures per token.
