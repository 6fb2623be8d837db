import assert from "node:assert/strict";

import { newPage, oracle, until } from "./rig.js";

export const COMPLETIONS = "**/v1/chat/completions";

/** What is the same in a text and in the page that shows it as Markdown. */
export const letters = (text) => text.replace(/\P{Letter}/gu, "");

/** Someone at the chat page, whose replies are all made `tokens` long. */
export class Patron {
  /** Every request for a reply, as the gateway got it. */
  asked = [];

  static async arrive(test, { cluster, browser, tokens, fields, clock, ...options }) {
    const patron = Object.assign(new Patron(), { cluster });
    patron.page = await newPage(test, browser, options);
    await patron.page.route(COMPLETIONS, (route, request) => {
      if (request.method() !== "POST") return route.continue();
      const body = { ...request.postDataJSON(), ignore_eos: true, max_tokens: tokens, ...fields };
      patron.asked.push({ body, headers: request.headers() });
      return route.continue({ postData: JSON.stringify(body) });
    });
    if (clock) await patron.page.clock.install();
    await patron.page.goto(cluster.url);
    await patron.page.getByRole("main").waitFor();
    return patron;
  }

  get box() {
    return this.page.getByLabel("Your question");
  }

  async ask(question) {
    await this.box.fill(question);
    await this.page.keyboard.press("Enter");
  }

  async attach(name, buffer) {
    const chooser = this.page.waitForEvent("filechooser");
    await this.page.getByRole("button", { name: "Attach a PDF or text file" }).press("Enter");
    await (await chooser).setFiles({ name, mimeType: "application/octet-stream", buffer });
  }

  /** A window that a page opens gets a copy of its sessionStorage, as a duplicated tab does. */
  async duplicateTab(shownText) {
    const opened = this.page.waitForEvent("popup");
    await this.page.evaluate(() => void open(location.href));
    const tab = await opened;
    await tab.getByText(shownText).waitFor();
    return tab;
  }

  press = (name) => this.page.getByRole("button", { name }).click();
  sees = (text) => this.page.getByText(text).first().waitFor();
  shown = () => this.page.locator(".reply").last().textContent();
  /** The Markdown that the last reply is drawn from. */
  reply = () =>
    this.page.evaluate(() => JSON.parse(sessionStorage["draftmesh.chat"]).turns.at(-1).reply);
  hasBegun = () => until("the reply has begun", async () => (await this.shown()).length > 20);
  hasEnded = () => this.page.getByRole("button", { name: "Send" }).waitFor();
  keys = () => new Set(this.asked.map(({ headers }) => headers["idempotency-key"]));
  resumedAfter = () => Number(this.asked.at(-1).headers["last-event-id"]);

  /** `opening` is what the gateway puts before the page's messages. */
  async getsExactlyTheRightReply(opening = []) {
    await this.hasEnded();
    const { body } = this.asked.at(-1);
    const right = oracle({ ...body, messages: [...opening, ...body.messages] });
    assert.equal(await this.reply(), right);
    const drawsExactly = (markdown) => {
      const { render } = globalThis.modules["chat/markdown.js"];
      const [shown, due] = [
        [...document.querySelectorAll(".reply")].at(-1).children,
        render(markdown),
      ];
      return (
        shown.length === due.length && due.every((block, index) => block.isEqualNode(shown[index]))
      );
    };
    assert(await this.page.evaluate(drawsExactly, right));
    assert.equal(letters(await this.shown()), letters(right));
  }

  /** The status of a resume of one of this patron's streams. */
  async replay({ body, headers }, changes = {}) {
    const { authorization, "idempotency-key": key } = headers;
    headers = { authorization, "idempotency-key": key, "last-event-id": "1", ...changes };
    const request = { method: "POST", headers, body: JSON.stringify(body) };
    const answer = await fetch(`${this.cluster.url}/v1/chat/completions`, request);
    await answer.body.cancel();
    return answer.status;
  }
}
