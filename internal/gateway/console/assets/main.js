// Sign-in, routing and periodic refresh.

import { fetchJson } from "./api.js";
import { renderCluster } from "./cluster.js";
import { renderJob, renderJobs } from "./jobs.js";

const refreshMilliseconds = 3000;
const storageKey = "mobula-session";
const getElement = (id) => document.getElementById(id);

// session is {accessKey, secretKey, isAdministrator}, or null.
let session = JSON.parse(sessionStorage.getItem(storageKey));
// generation identifies the newest refresh, so that a late reply never replaces a newer view.
let generation = 0;
let refreshTimer;

function showError(error) {
  getElement("error").hidden = !error;
  getElement("error").textContent = error?.message ?? "";
}

function renderView() {
  const jobId = location.hash.match(/^#\/jobs\/([\w-]+)$/)?.[1];
  const showsCluster = session.isAdministrator && !location.hash.startsWith("#/jobs");
  getElement("cluster-link").hidden = !session.isAdministrator;
  getElement("cluster-link").ariaCurrent = showsCluster;
  getElement("jobs-link").ariaCurrent = !showsCluster;
  if (showsCluster) return renderCluster(session);
  return jobId ? renderJob(session, jobId) : renderJobs(session);
}

async function refreshView() {
  const current = ++generation;
  clearTimeout(refreshTimer);
  if (!session || document.hidden) return;
  const outcome = await renderView().then((elements) => ({ elements: elements.filter(Boolean) }), (error) => ({ error }));
  if (current !== generation) return;
  showError(outcome.error);
  // An unchanged element stays, and with it the user's selection and scroll position.
  const view = getElement("view"), previous = [...view.children];
  if (outcome.elements?.length === previous.length) {
    outcome.elements.forEach((element, index) => element.isEqualNode(previous[index]) || previous[index].replaceWith(element));
  } else if (outcome.elements) {
    view.replaceChildren(...outcome.elements);
  }
  refreshTimer = setTimeout(refreshView, refreshMilliseconds);
}

function resetView() {
  getElement("sign-in").hidden = Boolean(session);
  getElement("navigation").hidden = !session;
  getElement("view").replaceChildren();
  showError(null);
  refreshView();
}

getElement("sign-in").addEventListener("submit", async (event) => {
  event.preventDefault();
  const credentials = { accessKey: getElement("access-key").value.trim(), secretKey: getElement("secret-key").value.trim() };
  // The gateway verifies the key before the role, so AccessDenied means a valid key of an ordinary user.
  const error = await fetchJson(credentials, "admin/traffic").then(() => null, (failure) => failure);
  if (error && error.code !== "AccessDenied") return showError(error);
  session = { ...credentials, isAdministrator: !error };
  sessionStorage.setItem(storageKey, JSON.stringify(session));
  getElement("sign-in").reset();
  resetView();
});

getElement("sign-out").addEventListener("click", () => {
  session = null;
  sessionStorage.removeItem(storageKey);
  history.replaceState(null, "", location.pathname);
  resetView();
});

addEventListener("hashchange", resetView);
document.addEventListener("visibilitychange", refreshView);
resetView();
