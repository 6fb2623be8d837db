// Plays the `fetch` of Node.js 26, which takes HTTP/2 unless its dispatcher is told otherwise.
// Prints which dispatcher got each request, and by which version of HTTP.

import { resumingFetch } from "../../../clients/draftmesh-resume.mjs";

const GLOBAL_DISPATCHER = Symbol.for("undici.globalDispatcher.2");
const dispatcher = (name) => ({
  dispatch: ({ allowH2 = true }) => new Response(`${name} by HTTP/${allowH2 ? 2 : 1.1}`),
  compose(interceptor) {
    return { dispatch: interceptor(this.dispatch) };
  },
});
Object.defineProperty(process, "versions", { value: { ...process.versions, undici: "8.0.0" } });
globalThis[GLOBAL_DISPATCHER] = dispatcher("global");
globalThis.fetch = async (_, init) =>
  (init.dispatcher ?? globalThis[GLOBAL_DISPATCHER]).dispatch({});

const ask = async (init, options) =>
  (await resumingFetch(["https://one"], options)("https://one/v1/models", init)).text();
const fetch = (url, init) => globalThis.fetch(url, { dispatcher: dispatcher("proxy"), ...init });
const answers = [ask({}), ask({ dispatcher: dispatcher("own") }), ask({}, { fetch })];
console.log(JSON.stringify(await Promise.all(answers)));
