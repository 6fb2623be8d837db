// Calls to the demo's server, which holds the clusters' keys. See ../src/demo/routes.rs.

/** Throws the server's own explanation if it refuses. */
async function call(path, body, signal) {
  const headers = {
    Authorization: `Bearer ${location.hash.slice(1)}`,
    "Content-Type": "application/json",
  };
  const request = {
    method: body ? "POST" : "GET",
    headers,
    body: body && JSON.stringify(body),
    signal,
  };
  const answer = await fetch(`api/${path}`, request).catch(() => {
    signal?.throwIfAborted();
    throw new Error(
      "The cluster has stopped. Start it again, and open the address that it prints.",
    );
  });
  if (answer.ok) return answer;
  const text = await answer.text();
  throw new Error(text.startsWith("{") ? JSON.parse(text).error.message : text);
}

export const read = async (path) => (await call(path)).json();

/** Resolves once the action has been done to the cluster. */
export const act = (action) => call("actions", action);

/** Yields each token of a Chat Completions reply from `mesh` or `baseline`, with its time of arrival. */
export async function* tokensOf(cluster, request, signal) {
  const reader = (await call(cluster, request, signal)).body
    .pipeThrough(new TextDecoderStream())
    .getReader();
  for (let unfinished = ""; ;) {
    const { value, done } = await reader.read();
    if (done) throw new Error("The reply was cut off.");
    const [at, lines] = [performance.now(), (unfinished + value).split("\n")];
    unfinished = lines.pop();
    for (const line of lines) {
      if (line === "data: [DONE]") return;
      if (!line.startsWith("data: ")) continue;
      const { error, choices } = JSON.parse(line.slice("data: ".length));
      if (error) throw new Error(error.message);
      const [{ delta, token_ids, token_origins }] = choices;
      yield {
        at,
        id: token_ids[0],
        text: (delta.reasoning_content ?? "") + delta.content,
        ...token_origins[0],
      };
    }
  }
}
