// The operator's API. The key is kept for this tab alone.

const KEY = "draftmesh.operator";

export const isSignedIn = () => Boolean(sessionStorage.getItem(KEY));
export const signIn = (key) => sessionStorage.setItem(KEY, key);
export const signOut = () => sessionStorage.removeItem(KEY);

/** Never throws. The status is 0 if the gateway did not answer. */
export async function call(method, path, body) {
  try {
    const headers = {
      Authorization: `Bearer ${sessionStorage.getItem(KEY)}`,
      "Content-Type": "application/json",
    };
    const signal = AbortSignal.timeout(method === "GET" ? 5000 : 15_000);
    const request = { method, headers, body: JSON.stringify(body), signal };
    const answer = await fetch(`operator/${path}`, request);
    return {
      ok: answer.ok,
      status: answer.status,
      body: answer.status === 204 ? null : await answer.json(),
    };
  } catch {
    return { ok: false, status: 0, body: { error: { message: "This gateway did not answer." } } };
  }
}
