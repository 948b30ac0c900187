// What buttons do. Only a click starts an action, never a URL.

import { postJson, prepareDownload } from "./api.js";
import { createElement } from "./elements.js";

// A download shows nothing in the page, so a second click this soon after its start counts as the same one.
const doubleClickMilliseconds = 500;
// retryTokens keeps a job's token until the new job's view replaces the button, so that no click starts a second retry.
const retryTokens = new Map();

const actions = {
  async download(credentials, [bucket, key]) {
    Object.assign(createElement("a"), { href: await prepareDownload(credentials, bucket, key), download: "" }).click();
    await new Promise((resolve) => setTimeout(resolve, doubleClickMilliseconds));
  },
  async cancel(credentials, [id]) {
    if (confirm(`Cancel job ${id}?`)) await postJson(credentials, `jobs/${id}/cancel`);
  },
  async retry(credentials, [id]) {
    if (!retryTokens.has(id)) retryTokens.set(id, crypto.randomUUID());
    const retry = await (await postJson(credentials, `jobs/${id}/retry`, { token: retryTokens.get(id) })).json();
    addEventListener("hashchange", () => retryTokens.delete(id), { once: true });
    location.hash = `#/jobs/${retry.id}`;
  },
};

// The arguments are attributes, because patchChildren reuses a button for another row, and would keep its listener.
export function createButton(action, label, ...values) {
  const button = Object.assign(createElement(`button.${action}`, label), { type: "button" });
  Object.assign(button.dataset, { action, values: JSON.stringify(values) });
  return button;
}

const pendingActions = new Set();

// runAction ignores a second click while the first one's action runs.
export async function runAction(credentials, { dataset: { action, values } }) {
  if (pendingActions.has(action + values)) return;
  pendingActions.add(action + values);
  await actions[action](credentials, JSON.parse(values)).finally(() => pendingActions.delete(action + values));
}
