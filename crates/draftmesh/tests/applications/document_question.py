"""LlamaIndex indexes a folder of documents, finds the right one for a question, and answers from it."""

import os
from pathlib import Path

from llama_index.core import Settings, SimpleDirectoryReader, VectorStoreIndex
from llama_index.embeddings.openai_like import OpenAILikeEmbedding
from llama_index.llms.openai_like import OpenAILike

service = {"api_base": os.environ["OPENAI_BASE_URL"], "api_key": os.environ["OPENAI_API_KEY"]}
Settings.embed_model = OpenAILikeEmbedding(model_name=os.environ["EMBEDDING_MODEL"], **service)
Settings.llm = OpenAILike(model=os.environ["MODEL"], is_chat_model=True, **service)

documents = SimpleDirectoryReader(Path(__file__).with_name("documents")).load_data()
engine = VectorStoreIndex.from_documents(documents).as_query_engine()
for question, file in [
    ("When does the coffee shop shut?", "cafe.txt"),
    ("What do I pay for a late return?", "fines.txt"),
]:
    answer = engine.query(question)
    assert answer.response and answer.source_nodes[0].metadata["file_name"] == file, answer
print("ok llama_index")
