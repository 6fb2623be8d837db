// @ts-check
// What the chat page remembers. Where storage is forbidden or full, it works until it is reloaded.

/**
 * One stored value. It is null if there is none.
 * @template T
 * @typedef {{ read(): T | null, write(value: T | null): void }} Stored
 */

/** @type {<T>(area: "sessionStorage" | "localStorage", name: string) => Stored<T>} */
const stored = (area, name) => {
  /** @type {any} The value that could not be stored, if the last could not. */
  let unstored;
  return {
    read() {
      try {
        return unstored === undefined ? JSON.parse(window[area].getItem(name) ?? "null") : unstored;
      } catch {
        return null;
      }
    },
    write(value) {
      try {
        if (value === null) window[area].removeItem(name);
        else window[area].setItem(name, JSON.stringify(value));
        unstored = undefined;
      } catch {
        unstored = value;
      }
    },
  };
};

/**
 * A value of this tab's. A browser copies it to a duplicate, and restores it with a closed tab.
 * @type {<T>(name: string) => Stored<T>}
 */
export const inThisTab = (name) => stored("sessionStorage", name);

/**
 * A value that all tabs share. It outlives the browser, so it must hold no text and no secret.
 * @type {<T>(name: string) => Stored<T>}
 */
export const inEveryTab = (name) => stored("localStorage", name);

/**
 * The names of the shared values that begin with `prefix`, without it.
 * @param {string} prefix
 */
export function namesInEveryTab(prefix) {
  try {
    const names = Object.keys(localStorage).filter((name) => name.startsWith(prefix));
    return names.map((name) => name.slice(prefix.length));
  } catch {
    return [];
  }
}
