// DOM functions of both pages. Text from the cluster is only ever inserted as text.

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Leaves unchanged text alone, so that a selection survives and a screen reader does not repeat it.
 * @param {string} id
 * @param {string} text
 */
export function setText(id, text) {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {...(Node | string)} children
 * @returns {HTMLElement}
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Leaves equal content in place, so that focus, selection and scroll position survive a poll.
 * @param {string} id
 * @param {(Node | string)[]} children
 */
export function updateChildren(id, children) {
  const element = getElement(id);
  const replacement = createElement("div", "", ...children);
  if (replacement.innerHTML !== element.innerHTML) element.replaceChildren(...replacement.childNodes);
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;
}
