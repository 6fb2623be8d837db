"""Records what `transformers` makes of a text with a checkpoint: ask.py FOLDER TEXT OUTPUT."""

import json
import sys
from pathlib import Path

import torch
from transformers import AutoModelForCausalLM, PreTrainedTokenizerFast

folder, text, output = sys.argv[1:]
torch.set_num_threads(1)
tokenizer = PreTrainedTokenizerFast.from_pretrained(folder)
model = AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32).float()
messages = [{"role": "user", "content": text}]
chat = tokenizer.apply_chat_template(messages, add_generation_prompt=True, return_dict=False)
logits = model(torch.tensor([chat])).logits[0, -1, :64].tolist()
record = {"text": tokenizer.encode(text), "chat": chat, "logits": [round(x, 4) for x in logits]}
Path(output).write_text(json.dumps(record) + "\n")
