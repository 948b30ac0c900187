// Updates the page in place, so that focus, selection and scroll positions survive a refresh.

const getKey = (node) => `${node.nodeName} ${node.getAttribute?.("class")} ${node.dataset?.key}`;

function patchNode(node, model) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== model.data) node.data = model.data;
    return;
  }
  for (const name of node.getAttributeNames()) if (!model.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of model.attributes) {
    if (node.getAttribute(name) === value) continue;
    // The Content-Security-Policy forbids setting the style attribute.
    if (name === "style") node.style.cssText = value;
    else node.setAttribute(name, value);
  }
  if (node.nodeName === "INPUT" && node !== document.activeElement) node.value = model.value;
  patchChildren(node, [...model.childNodes]);
}

// patchChildren gives parent the children models. It reuses, in order, those with the same tag, class and data-key.
export function patchChildren(parent, models) {
  const unused = Map.groupBy(parent.childNodes, getKey);
  const children = models.map((model) => {
    const node = unused.get(getKey(model))?.shift();
    if (node) patchNode(node, model);
    return node ?? model;
  });
  for (const node of [...unused.values()].flat()) node.remove();
  // Moving an element takes its focus, so the others move around it.
  let next = parent.firstChild;
  for (const child of children) {
    if (child === next || (child.parentNode === parent && child.contains(document.activeElement))) next = child.nextSibling;
    else parent.insertBefore(child, next);
  }
}
