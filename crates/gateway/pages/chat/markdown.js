// Renders a reply's Markdown. A model can be made to write anything, so marked's output is
// sanitised by DOMPurify, and nothing in it can make the browser fetch a URL.

import * as dompurify from "../dompurify.js";
import * as marked from "../marked.js";
import { element } from "../dom.js";

const ALLOWED = {
  ALLOWED_TAGS:
    "a blockquote br code del em h3 hr li ol p pre strong table tbody td th thead tr ul".split(" "),
  ALLOWED_ATTR: ["align", "href", "start"],
  ADD_URI_SAFE_ATTR: ["align", "start"],
  ALLOWED_URI_REGEXP: /^(https?:\/\/|mailto:|tel:)/i,
  ALLOW_ARIA_ATTR: false,
  ALLOW_DATA_ATTR: false,
  RETURN_DOM_FRAGMENT: true,
};

const escape = (text) => text.replace(/[&<>"']/g, (character) => `&#${character.charCodeAt(0)};`);

const renderer = {
  // HTML in a reply is shown as it was written, and an image by its description.
  html: ({ text, block }) => (block ? `<p>${escape(text)}</p>` : escape(text)),
  image: ({ text }) => escape(text),
  checkbox: ({ checked }) => (checked ? "☑ " : "☐ "),
  // Each reply is already under a heading of the second level.
  heading({ tokens }) {
    return `<h3>${this.parser.parseInline(tokens)}</h3>`;
  },
};

/** After `<script>` or `<pre>`, marked would otherwise stop escaping the text that follows. */
function walkTokens(token) {
  if (token.type === "text") token.escaped = false;
}

/** Plain text, if the Markdown is nested too deeply or the gateway was built without the libraries. */
export function render(markdown) {
  try {
    const html = new marked.Marked({ renderer, walkTokens, breaks: true }).parse(markdown);
    const fragment = dompurify.default.sanitize(html, ALLOWED);
    for (const link of fragment.querySelectorAll("a[href]")) {
      Object.assign(link, { target: "_blank", rel: "noopener noreferrer", title: link.href });
    }
    // Code blocks and tables scroll sideways, so make them focusable for people who use a keyboard.
    for (const wide of fragment.querySelectorAll("pre, table")) wide.tabIndex = 0;
    return [...fragment.children];
  } catch {
    return [element("p", "plain", markdown.trimStart())];
  }
}
