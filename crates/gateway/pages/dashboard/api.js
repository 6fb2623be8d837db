// The operator's API. The key is kept for this tab alone.

import { uploadMs } from "../dom.js";

const KEY = "draftmesh.operator";

export const isSignedIn = () => Boolean(sessionStorage.getItem(KEY));
export const signIn = (key) => sessionStorage.setItem(KEY, key);
export const signOut = () => sessionStorage.removeItem(KEY);

/**
 * Never throws. The status is 0 if the gateway did not answer. A body of CSV or text is a Blob.
 * A request that needs the ledger is given longer, since it may wait for a quorum. A `body` that is a
 * File is sent as it is, and the gateway may take a while to read it.
 */
export async function call(method, path, body) {
  try {
    const isUpload = body instanceof File;
    const headers = {
      Authorization: `Bearer ${sessionStorage.getItem(KEY)}`,
      "Content-Type": isUpload ? "application/octet-stream" : "application/json",
    };
    const sent = isUpload ? body : JSON.stringify(body);
    const waitMs = /^(status|history)/.test(path) ? 5000 : isUpload ? 90_000 : 15_000;
    const signal = AbortSignal.timeout(waitMs + uploadMs(sent));
    const request = { method, headers, body: sent, signal };
    const answer = await fetch(`operator/${path}`, request);
    const isFile = answer.ok && answer.headers.get("Content-Type")?.startsWith("text/");
    return {
      ok: answer.ok,
      status: answer.status,
      headers: answer.headers,
      body: answer.status === 204 ? null : await (isFile ? answer.blob() : answer.json()),
    };
  } catch {
    return { ok: false, status: 0, body: { error: { message: "This gateway did not answer." } } };
  }
}

/** Has the browser save the CSV at `path` as a file with this `name`. Returns what `call` does. */
export async function download(path, name) {
  const answer = await call("GET", path);
  if (answer.ok) {
    const href = URL.createObjectURL(answer.body);
    Object.assign(document.createElement("a"), { href, download: name }).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  }
  return answer;
}
