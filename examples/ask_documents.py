"""Answers a question from a folder of documents: text, Markdown, CSV, Word (.docx) and PDF.

    pip install openai charset-normalizer docx2txt pypdf
    export OPENAI_BASE_URL=http://127.0.0.1:8080/v1 OPENAI_API_KEY=KEY
    python ask_documents.py FOLDER "When does the reading room close?"

The gateway needs --embedding-model. Every run embeds the folder again; for more than a few hundred
pages, keep the vectors in a database, as Open WebUI and LlamaIndex do.
"""

# mypy: disable-error-code="import-not-found"

import math
import sys
import textwrap
from collections.abc import Iterator
from pathlib import Path

import charset_normalizer
import docx2txt
import openai
import pypdf

# About 150 tokens of English, which even the smallest embedding models read whole.
PASSAGE_CHARACTERS = 600
PASSAGES_SHOWN = 4
BATCH_SIZE = 64


def text_of(path: Path) -> str:
    match path.suffix.lower():
        case ".pdf":
            return "\n".join(page.extract_text() for page in pypdf.PdfReader(path).pages)
        case ".docx":
            return str(docx2txt.process(path))
        case ".txt" | ".md" | ".csv" | ".tsv" | "":
            return str(charset_normalizer.from_path(path).best() or "")
    raise ValueError("save it as text, .docx or PDF")


def passages_in(folder: Path) -> Iterator[tuple[Path, str]]:
    """Each passage with its file. A file that cannot be read is reported and left out."""
    for path in sorted(filter(Path.is_file, folder.rglob("*"))):
        name = path.relative_to(folder)
        # Word keeps a file that begins with ~$ beside each open document.
        if any(part.startswith((".", "~$")) for part in name.parts):
            continue
        try:
            text = " ".join(text_of(path).split())
            if not text:
                raise ValueError("it has no text")
        except Exception as error:
            print(f"Skipped {name}: {error}", file=sys.stderr)
            continue
        for passage in textwrap.wrap(text, PASSAGE_CHARACTERS):
            yield name, passage


def embed(client: openai.OpenAI, texts: list[str]) -> Iterator[list[float]]:
    # The gateway lists its embedding model last. A program that stores vectors should name it.
    model = client.models.list().data[-1].id
    for start in range(0, len(texts), BATCH_SIZE):
        batch = client.embeddings.create(model=model, input=texts[start : start + BATCH_SIZE])
        yield from (item.embedding for item in batch.data)


def cosine(first: list[float], second: list[float]) -> float:
    return sum(a * b for a, b in zip(first, second)) / math.hypot(*first) / math.hypot(*second)


def main(folder: Path, question: str) -> None:
    passages = list(passages_in(folder))
    if not passages:
        sys.exit(f"{folder} is not a folder with documents that can be read")
    client = openai.OpenAI()
    asked, *vectors = embed(client, [question, *(text for _, text in passages)])
    ranked = sorted(zip((cosine(asked, vector) for vector in vectors), passages), reverse=True)
    best = [passage for _, passage in ranked[:PASSAGES_SHOWN]]

    extracts = "\n\n".join(text for _, text in best)
    prompt = f"{extracts}\n\nUsing only the extracts above, answer this question: {question}"
    reply = client.chat.completions.create(
        model="default",
        messages=[{"role": "user", "content": prompt}],
        temperature=0,
        # Otherwise the terminals that draft for this chat would read the extracts.
        extra_body={"private": True},
    )
    print(reply.choices[0].message.content)
    print("\nSources:", ", ".join(dict.fromkeys(str(name) for name, _ in best)))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    sys.stdout.reconfigure(errors="replace")  # type: ignore[union-attr]
    try:
        main(Path(sys.argv[1]), sys.argv[2])
    except openai.OpenAIError as error:
        sys.exit(str(error))
