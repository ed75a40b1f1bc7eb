// The cluster page's DOM functions. Text from the cluster is only ever inserted as text.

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
 * Changes an element's descendants in place. Replacing them would drop the focus, and a click whose button is still down.
 * @param {string} id
 * @param {(Node | string)[]} children
 */
export function updateChildren(id, children) {
  const focused = document.activeElement;
  patchChildren(getElement(id), createElement("div", "", ...children));
  // An element that moves loses the focus.
  if (focused instanceof HTMLElement && focused !== document.activeElement) focused.focus({ preventScroll: true });
}

/**
 * Nodes with equal keys stand for the same item.
 * @param {Node} node
 */
function getKey(node) {
  return node instanceof HTMLElement ? `${node.tagName} ${node.dataset.name}` : node.nodeName;
}

/**
 * Makes the descendants of parent equal to those of template, from which it takes the ones that parent lacks.
 * @param {Element} parent
 * @param {Element} template
 */
function patchChildren(parent, template) {
  const unmatched = [...parent.childNodes];
  const children = [...template.childNodes].map((expected) => {
    const index = unmatched.findIndex((node) => getKey(node) === getKey(expected));
    return index < 0 ? expected : patchNode(unmatched.splice(index, 1)[0], expected);
  });
  for (const node of unmatched) node.remove();
  children.forEach((node, index) => node === parent.childNodes[index] || parent.insertBefore(node, parent.childNodes[index] ?? null));
}

/**
 * @param {ChildNode} node
 * @param {ChildNode} template
 */
function patchNode(node, template) {
  if (node.isEqualNode(template)) return node;
  if (node instanceof Element && template instanceof Element) {
    for (const name of node.getAttributeNames()) node.toggleAttribute(name, template.hasAttribute(name));
    for (const { name, value } of template.attributes) node.setAttribute(name, value);
    patchChildren(node, template);
  } else {
    node.nodeValue = template.nodeValue;
  }
  return node;
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;
}
