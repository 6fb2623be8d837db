// @ts-check
// The level of privacy that a chat asks for, and the notice that says who can read it.

import { byId, element } from "../dom.js";
import { say, settings } from "./settings.js";

/** @typedef {import("./conversation.js").Conversation} Conversation */

const [notice, toggle, readers] = /** @type {HTMLElement[]} */ (
  ["privacy", "private", "readers"].map(byId)
);

/** With no peers the page says nothing of them, so none that joins later may read this chat. */
function clusterPrivacy() {
  const { has_peers: hasPeers, privacy } = /** @type {any} */ (settings);
  return hasPeers ? privacy : "private";
}

/**
 * The request asks for this level too, so the notice is true even if the cluster's has changed.
 * @param {Conversation} chat
 */
export const privacyOf = (chat) => (chat.private ? "private" : clusterPrivacy());

/**
 * A running reply keeps the level that it was asked for, whatever the next one will ask for.
 * @param {Conversation} chat
 */
function whoCanRead(chat) {
  const levels = [privacyOf(chat), ...chat.runningLevels];
  const least = ["open", "trusted"].find((level) => levels.includes(level));
  if (least) return [`readers_${least}`, "readers_why"];
  return chat.mayHaveBeenRead ? ["readers_earlier"] : ["readers_none", "readers_none_why"];
}

/** @param {Conversation} chat */
export function drawNotice(chat) {
  const [lead, why] = whoCanRead(chat);
  notice.hidden = clusterPrivacy() === "private" && lead === "readers_none";
  notice.classList.toggle("on", chat.private);
  toggle.ariaChecked = toggle.ariaDisabled = String(chat.private);
  const reason = why ? ` ${say(why)}` : "";
  if (readers.textContent !== say(lead) + reason)
    readers.replaceChildren(say(lead), element("span", "why", reason));
}
