// How both pages make and change elements. A string is always text, never markup.

export const byId = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  if (className) made.className = className;
  made.append(...children);
  return made;
}

/** A button that its container's click handler knows by `data`. */
export function button(className, label, data) {
  const made = element("button", className, label);
  made.type = "button";
  Object.assign(made.dataset, data);
  return made;
}

/** Leaves unchanged text alone, so that a screen reader does not say it again. */
export function setText(target, text) {
  if (target.textContent !== text) target.textContent = text;
}

/** Like `replaceChildren`, but keeps the nodes that it can, and with them the focus and any selection. */
export function patch(parent, children) {
  children.forEach((child, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(child);
    else if (old.isEqualNode(child)) return;
    else if (old instanceof Text && child instanceof Text && child.data.startsWith(old.data)) {
      old.appendData(child.data.slice(old.length));
    } else if (old.cloneNode().isEqualNode(child.cloneNode())) patch(old, [...child.childNodes]);
    else old.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

/** A form that is still being submitted is not submitted again. */
export function onSubmit(id, submit) {
  let isBusy = false;
  byId(id).addEventListener("submit", async (event) => {
    event.preventDefault();
    if (isBusy) return;
    isBusy = true;
    try {
      await submit();
    } finally {
      isBusy = false;
    }
  });
}

/**
 * Makes a double click press one button, once. The first click often puts another button under the
 * pointer, as Send does with Stop.
 */
export function ignoreSecondClicks() {
  const ignore = (event) => {
    if (event.detail < 2 || !event.target.closest("button")) return;
    event.preventDefault();
    event.stopPropagation();
  };
  for (const type of ["mousedown", "click"])
    document.addEventListener(type, ignore, { capture: true });
}

export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));
