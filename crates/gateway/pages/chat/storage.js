// What the chat page remembers. Where storage is forbidden or full, it works until it is reloaded.

/** One value in `area`, which is "sessionStorage" or "localStorage". It is null if there is none. */
function stored(area, name) {
  /** The value that could not be stored, if the last could not. */
  let unstored;
  return {
    read() {
      try {
        return unstored === undefined ? JSON.parse(window[area].getItem(name)) : unstored;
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
}

/** A value of this tab's. A browser copies it to a duplicate, and restores it with a closed tab. */
export const inThisTab = (name) => stored("sessionStorage", name);

/** A value that all tabs share. It outlives the browser, so it must hold no text and no secret. */
export const inEveryTab = (name) => stored("localStorage", name);
