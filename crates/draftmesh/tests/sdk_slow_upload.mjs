// Sends a body that takes 25 s to upload, on a clock that runs a hundred times too fast. Prints the status.

import { resumingFetch } from "../../../clients/draftmesh-resume.mjs";

const after = setTimeout;
globalThis.setTimeout = (then, ms) => after(then, ms / 100);

const fetch = (_, { signal }) =>
  new Promise((resolve, reject) => {
    setTimeout(() => resolve(new Response("{}")), 25_000);
    signal.addEventListener("abort", () => reject(signal.reason));
  });
const body = JSON.stringify({ stream: true, prompt: "a".repeat(400_000) });
const resuming = resumingFetch(["http://one", "http://two"], { fetch });
console.log((await resuming("http://one/v1/completions", { method: "POST", body })).status);
