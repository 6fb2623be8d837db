// Files that a patron attaches to a question.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Patron } from "./patron.js";
import { handwrittenPdf, printedPdf } from "./pdfs.js";
import { Cluster, assertAccessible, launch, markup, stopAll } from "./rig.js";

const LETTER = "Dear Ms Núñez, your lease ends on 30 June.\nThe deposit is €450.";
const PICTURE = `<svg width="200" height="200"><circle cx="99" cy="99" r="80"/></svg>`;
const GREY_DOT = "R0lGODlhAQABAIAAAICAgAAAACwAAAAAAQABAAACAkQBADs=";
const SCAN = `<img width="700" height="800" src="data:image/gif;base64,${GREY_DOT}">`;
const NEW_PAGE = `<div style="break-before: page"></div>`;

let cluster, browser;
before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start("--anchors=1"), launch()]);
});
after(stopAll);

const arrive = (test, options) => Patron.arrive(test, { cluster, browser, tokens: 10, ...options });
const quoted = (text, question) => `"""\n${text}\n"""\n\n${question}`;
const lastQuestion = (patron) => patron.asked.at(-1).body.messages.at(-1).content;

async function assertReadAs(patron, bytes, text, notice = "The file is attached") {
  await patron.attach("letter", bytes);
  await patron.sees(notice);
  await patron.ask("When?");
  await patron.hasEnded();
  assert.equal(lastQuestion(patron), quoted(text, "When?"));
}

test("a PDF is read in the browser, goes to no peer, and is erased with the chat", async (t) => {
  const patron = await arrive(t, { viewport: { width: 320, height: 640 } });
  const { page } = patron;
  const fetched = [];
  page.context().on("request", (request) => fetched.push(request.url()));
  await page.reload();
  await patron.sees("Other library computers can read this chat");
  assert(!fetched.some((url) => url.includes("pdf")));

  const name = "<img src=x onerror=alert(1)> lease.pdf";
  await patron.attach(name, await printedPdf(browser, `<pre>${LETTER}</pre>`));
  await patron.sees("The file is attached");
  await page.reload();
  await patron.sees(name);
  await assertAccessible(page);
  await patron.ask("When does it end?");
  await patron.getsExactlyTheRightReply();
  assert.equal(lastQuestion(patron), quoted(LETTER, "When does it end?"));
  assert.equal(patron.asked[0].body.privacy, "private");

  await patron.press("Edit question");
  await patron.ask("How much?");
  await patron.hasEnded();
  await patron.press("Retry");
  await patron.hasEnded();
  await patron.ask("Thank you");
  await patron.hasEnded();
  const sent = patron.asked.at(-1).body.messages.map(({ content }) => content);
  assert.deepEqual([sent[0], sent[2]], [quoted(LETTER, "How much?"), "Thank you"]);

  await patron.attach("unsent.txt", Buffer.from(LETTER));
  await patron.sees("unsent.txt");
  await patron.press("End chat");
  await patron.sees("Your chat has been erased");
  const stored = await page.evaluate(() => JSON.stringify([sessionStorage, localStorage]));
  assert.doesNotMatch(stored + (await markup(page)), /lease\.pdf|lease ends|unsent/);
  assert.equal(await page.locator("#chooser").evaluate(({ files }) => files.length), 0);
  assert.deepEqual(page.workers(), []);
  assert.equal(await patron.replay(patron.asked.at(-1)), 410);
});

test("a text gives the same question however an editor saved it", async (t) => {
  const patron = await arrive(t);
  const onWindows = `\uFEFF${LETTER.replace("\n", "\r\n")}\r\n`;
  const utf16 = Buffer.from(onWindows, "utf16le");
  for (const bytes of [LETTER, onWindows, utf16, Buffer.from(utf16).swap16()])
    await assertReadAs(patron, Buffer.from(bytes), LETTER);
  const aboutPdfs = "Every such file begins with %PDF-1.7 or the like.";
  await assertReadAs(patron, Buffer.from(aboutPdfs), aboutPdfs);
  await assertReadAs(patron, Buffer.from("Why is there a \uFFFD?"), "Why is there a \uFFFD?");
});

test("a PDF may have pages of pictures, a form, or Japanese with no table of its own", async (t) => {
  const patron = await arrive(t);
  const mixed = await printedPdf(browser, ["One", PICTURE, PICTURE, "Two"].join(NEW_PAGE));
  await assertReadAs(patron, mixed, "One\n\nTwo", "They are on these pages: 2, 3.");
  await assertReadAs(patron, handwrittenPdf({ japanese: "図書館" }), "図書館\nCard: 2471");
});

test("a stamped scan is refused, and a warning of scanned pages stays with its file", async (t) => {
  const patron = await arrive(t);
  const stamped = (page) => `${SCAN}<p>Scanned with an app, page ${page}</p>`;
  await patron.attach("scan", await printedPdf(browser, [1, 2, 3].map(stamped).join(NEW_PAGE)));
  await patron.sees("only scans or pictures");
  await patron.attach("mixed", await printedPdf(browser, [LETTER, stamped(2)].join(NEW_PAGE)));
  await patron.sees("They are on these pages: 2.");
  await patron.box.press("Enter");
  await patron.page.reload();
  await patron.sees("They are on these pages: 2.");
  await assertAccessible(patron.page);
  await patron.press("Remove");
  await patron.page.getByText("these pages").waitFor({ state: "detached" });
});

test("a PDF keeps its columns, its footnotes' marks and what was typed onto it", async (t) => {
  const patron = await arrive(t);
  const table = `<table width="100%"><tr><td>Month<td>Rent<td>Water<tr><td>May<td><td>12</table>`;
  const bill = await printedPdf(browser, `<p>Pay $5<sup>1</sup> a day.</p>${table}`);
  await assertReadAs(patron, bill, "Pay $5¹ a day.\nMonth | Rent | Water\nMay | | 12");
  await assertReadAs(patron, handwrittenPdf({ typedOn: "$450" }), "本 $450\nCard: 2471");
});

test("the patron is told of words that are struck out, and of letters that are lost", async (t) => {
  const patron = await arrive(t);
  const pages = ["Rent is <u>due</u>.", "It is <s>400</s> 450.", "रविवार को बंद"];
  await patron.attach("lease", await printedPdf(browser, pages.join(NEW_PAGE)));
  await patron.sees("may take them as true. They are on these pages: 2.");
  await patron.sees("may get words wrong. They are on these pages: 3.");
});

test("a file that cannot be used is named for what it is, and loses nothing", async (t) => {
  const patron = await arrive(t);
  await patron.box.fill("A draft");
  await patron.attach("kept.txt", Buffer.from(LETTER));
  await patron.sees("kept.txt");
  const pdf = await printedPdf(browser, LETTER);
  for (const [bytes, notice] of [
    [await printedPdf(browser, PICTURE), "only scans or pictures"],
    [handwrittenPdf({ hasPassword: true }), "needs a password"],
    [pdf.subarray(0, 300), "It may be damaged"],
    [await printedPdf(browser, "Chapter and verse. ".repeat(5000)), "about 5,000 words at once"],
    [Buffer.from(" \n"), "is empty"],
    [Buffer.from("word ".repeat(500_000)), "too long"],
    [Buffer.from("PK\x03\x04\0\0word/document.xml"), "only PDF and plain text"],
    [Buffer.from("{\\rtf1\\ansi Dear Ms Lee}"), "only PDF and plain text"],
    [pdf.subarray(0, 0.7 * pdf.length), "It may be damaged"],
    [Buffer.from("Núñez", "latin1"), "encoding UTF-8"],
  ]) {
    await patron.attach("other", bytes);
    await patron.sees(notice);
  }
  await patron.attach("kept.txt", Buffer.from(" "));
  await patron.sees("is empty");
  await patron.attach("unmarked.txt", Buffer.from(LETTER, "utf16le"));
  await patron.sees("encoding UTF-8");
  await patron.page.route("**/assets/pdf-reader.js", (route) => route.fulfill({ status: 404 }));
  await patron.attach("other", pdf);
  await patron.sees("cannot be read just now");
  await patron.box.press("Enter");
  await patron.hasEnded();
  assert.equal(lastQuestion(patron), quoted(LETTER, "A draft"));
});

test("a file that only the service finds too long comes back with its question", async (t) => {
  const patron = await arrive(t);
  await patron.ask("Hello");
  await patron.hasEnded();
  await patron.attach("dense.txt", Buffer.from("📚".repeat(7000)));
  await patron.sees("The file is attached");
  await patron.ask("What is this?");
  await patron.sees("That file is too long for the assistant to read with your question");
  await patron.press("Remove");
  await patron.box.press("Enter");
  await patron.getsExactlyTheRightReply();
  assert.equal(lastQuestion(patron), "What is this?");
});

test("a file that is still being read at End chat does not reach the next patron", async (t) => {
  const patron = await arrive(t);
  const isHeld = new Promise((hold) => patron.page.route("**/assets/pdf-reader.js", hold));
  await patron.attach("slow.pdf", await printedPdf(browser, LETTER));
  const route = await isHeld;
  await patron.press("End chat");
  await route.continue().catch(() => {});
  await patron.ask("Hello");
  await patron.getsExactlyTheRightReply();
  assert.equal(lastQuestion(patron), "Hello");
  assert.doesNotMatch(await markup(patron.page), /slow\.pdf/);
});
