// Elements and formats that the views share. A string child always becomes a text node.

// createElement takes "tag.class.class" and children, which may be nested arrays or falsy.
export function createElement(selector, ...children) {
  const [tag, ...classNames] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classNames);
  for (const child of children.flat(Infinity)) if (child) element.append(child);
  return element;
}

export const createBadge = (tone, text) => createElement(`span.badge.${tone}`, text);
export const createBanner = (tone, text) => text && createElement(`p.banner.${tone}`, text);
export const createNote = (text) => createElement("div.muted", text);

export const createLink = (href, content, selector = "a") => Object.assign(createElement(selector, content), { href });

// setKey names an element for patchChildren.
function setKey(element, key) {
  element.dataset.key = key;
  return element;
}

export const createCard = (title, annotation, ...content) =>
  setKey(createElement("section.card", createElement("div.heading", createElement("h2", title), annotation), content), title);

export const createFigure = (label, value, ...details) =>
  createElement("section.card", createNote(label), createElement("div.figure", value), details);

// createBar takes segments of the form [tone, amount].
export function createBar(total, ...segments) {
  return createElement("div.bar", segments.map(([tone, amount]) => {
    const segment = createElement(`div.${tone}`);
    segment.style.width = `${total > 0 ? (100 * amount) / total : 0}%`;
    return segment;
  }));
}

// createTable takes columns of the form [title, renderCell, className].
export function createTable(rows, columns, getKey = (row) => row.name) {
  const createRow = (tag, render) =>
    createElement("tr", columns.map((column) => createElement(column[2] ? `${tag}.${column[2]}` : tag, render(column))));
  return createElement("table",
    createElement("thead", createRow("th", ([title]) => title)),
    createElement("tbody", rows.map((row) => setKey(createRow("td", ([, renderCell]) => renderCell(row)), getKey(row)))));
}

export const formatCount = (count) => count.toLocaleString("en-US", { maximumFractionDigits: count < 10 ? 1 : 0 });

export function formatBytes(bytes) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), 5);
  return `${Number((bytes / 1024 ** exponent).toFixed(1))} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

export const formatTime = (text) => new Date(text).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });

export function formatDuration(seconds) {
  if (seconds < 60) return `${formatCount(Math.max(seconds, 0))} s`;
  const minutes = Math.floor(seconds / 60);
  return minutes < 60 ? `${minutes} min ${Math.floor(seconds % 60)} s` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export const sumValues = (items, getValue) => items.reduce((sum, item) => sum + (getValue(item) ?? 0), 0);
