# Bug 1205: offline, a download that lacked an optional file was converted as if the model had none

## How it showed
Another program's download lacked `generation_config.json`. With `HF_HUB_OFFLINE=1` the model was converted without that file's end tokens, so replies ran past their end.
The conversion was kept, and so the fault stayed once the hub was in reach. The same held for a chat template, and for an embedding model's length limit and prompts.

## Cause
Offline, "not in the cache" was read as "not in the model".

## Options
| option | result |
|---|---|
| Demand evidence for every optional file | It would refuse nearly every download by `transformers`, which never asks for `adapter_config.json` unless PEFT is installed. |
| Convert, and check again when the hub is in reach | The replies are wrong meanwhile, and the second conversion changes a running cluster's model. |
| Excuse a missing `chat_template.jinja` if `tokenizer_config.json` has a template | Built first. The new test showed that a model can have both, and that they can differ. |
| Always demand evidence for the four usual files | It refused whole downloads by an older `hf download`, which notes nothing. So the template and the map of special tokens are excused if the cache has no notes at all and the settings supply them. |
| Use a saved list of the commit's files, and otherwise demand evidence for the files that `transformers` always asks for | Chosen. |

## The cure
`hub/src/repository/offline.rs` takes the list from our own `digests.json`, or from the `trees` folder of recent releases of `huggingface_hub`. Without one, each usual file must be cached or have a note in `.no_exist`.
Our own downloads now write those notes, so a copy of the cache works offline.

## Cost
A whole download by an older `hf download`, which wrote neither a list nor notes, is refused offline if the model has no `generation_config.json` or no template. The error gives two ways on.
With no list, a missing adapter or second template is still taken to be absent, as it is in `transformers`.

## Tests
`a_download_that_lacks_an_optional_file_is_refused_offline_and_completed_online` and `a_saved_list_of_the_commits_files_decides_what_a_download_lacks`.
