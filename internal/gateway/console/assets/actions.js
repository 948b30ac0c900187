// What buttons do. Only a click starts an action, never a URL.

import { postJson, prepareDownload } from "./api.js";
import { createElement } from "./elements.js";

// retryTokens keeps a job's token until the reply, so that a click after a lost one starts no second retry.
const retryTokens = new Map();

const actions = {
  async download(credentials, [bucket, key]) {
    Object.assign(createElement("a"), { href: await prepareDownload(credentials, bucket, key), download: "" }).click();
  },
  async cancel(credentials, [id]) {
    if (confirm(`Cancel job ${id}?`)) await postJson(credentials, `jobs/${id}/cancel`);
  },
  async retry(credentials, [id]) {
    if (!retryTokens.has(id)) retryTokens.set(id, crypto.randomUUID());
    const retry = await (await postJson(credentials, `jobs/${id}/retry`, { token: retryTokens.get(id) })).json();
    retryTokens.delete(id);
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
