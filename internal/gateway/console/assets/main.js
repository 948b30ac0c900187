// Sign-in, routing and periodic refresh.

import { runAction } from "./actions.js";
import { ApiError, fetchJson } from "./api.js";
import { renderCluster } from "./cluster.js";
import { renderJob, renderJobs } from "./jobs.js";
import { renderBuckets, renderObjects } from "./objects.js";
import { patchChildren } from "./patch.js";
import { formatRoute, getViewKey, parseRoute } from "./route.js";
import { renderLog } from "./tasks.js";

const refreshMilliseconds = 3000;
// Browsers limit the rate of history.replaceState, and a search can scan a job's results.
const debounceMilliseconds = 150;
const storageKey = "mobula-session";
const invalidKeyCodes = ["InvalidAccessKeyId", "SignatureDoesNotMatch"];
const getElement = (id) => document.getElementById(id);
const view = getElement("view");

// session is {accessKey, secretKey, isAdministrator}, or null.
let session = null;
// generation identifies the newest refresh, sign-in or sign-out, so that a late reply never replaces its effect.
let generation = 0;
let refreshTimer, scrollTimer;
// renderedKey and renderedAt describe the view's content. pendingScrollY is applied once that is there.
let renderedKey, renderedAt, pendingScrollY;

// An action's error has a banner of its own, which a refresh leaves alone.
function showError(message, id = "error") {
  getElement(id).hidden = !message;
  getElement(id).textContent = message ?? "";
}

function selectSection(path) {
  if (["/buckets", "/objects"].includes(path)) return "buckets";
  return session.isAdministrator && !path.startsWith("/jobs") ? "cluster" : "jobs";
}

function renderView(route) {
  const section = selectSection(route.path);
  getElement("cluster-link").hidden = !session.isAdministrator;
  for (const name of ["cluster", "jobs", "buckets"]) getElement(`${name}-link`).ariaCurrent = name === section;
  if (section === "cluster") return renderCluster(session);
  if (section === "buckets") return route.path === "/objects" ? renderObjects(session, route) : renderBuckets(session);
  const [, jobId, logId] = route.path.match(/^\/jobs\/([\w-]+)(?:\/logs\/([\w-]+))?$/) ?? [];
  if (logId) return renderLog(session, jobId, logId);
  return jobId ? renderJob(session, route, jobId) : renderJobs(session, route);
}

function showFailure(error) {
  if (["NotFound", "NoSuchBucket", "AccessDenied"].includes(error.code)) view.replaceChildren();
  showStale(describeError(error));
}

const describeError = (error) => (error instanceof ApiError ? error.message : `The gateway does not answer (${error.message})`);

function showStale(cause) {
  view.classList.add("stale");
  showError(view.hasChildNodes() ? `Stale: the figures below are from ${renderedAt.toLocaleTimeString()}. ${cause}` : cause);
}

async function refreshView() {
  clearTimeout(refreshTimer);
  if (!session || document.hidden) return;
  const current = ++generation;
  const { elements, error } = await renderView(parseRoute()).then((rendered) => ({ elements: rendered }), (failure) => ({ error: failure }));
  if (current !== generation) return;
  if (invalidKeyCodes.includes(error?.code)) return setSession(null, `Signed out: ${error.message}`);
  refreshTimer = setTimeout(refreshView, refreshMilliseconds);
  if (error) return showFailure(error);
  showError(null);
  view.classList.remove("stale");
  patchChildren(view, elements.filter(Boolean));
  renderedAt = new Date();
  if (pendingScrollY !== undefined) scrollTo(0, pendingScrollY);
  pendingScrollY = undefined;
}

// enterRoute keeps the content, and the position, when only the page or the search changes.
function enterRoute() {
  clearTimeout(scrollTimer);
  const route = parseRoute(), key = getViewKey(route);
  showError(null, "action-error");
  // patchChildren leaves a focused field alone.
  for (const field of view.querySelectorAll("input.search")) field.value = route.search;
  pendingScrollY = history.state?.scrollY ?? (key === renderedKey ? scrollY : 0);
  if (key !== renderedKey) view.replaceChildren();
  renderedKey = key;
  refreshView();
}

// The history entry changes before the hashchange event, and must not get the previous view's position.
function saveScrollPosition() {
  if (pendingScrollY === undefined && getViewKey(parseRoute()) === renderedKey) history.replaceState({ scrollY }, "");
}

function setSession(next, message) {
  generation++;
  session = next;
  if (session) sessionStorage.setItem(storageKey, JSON.stringify(session));
  else sessionStorage.removeItem(storageKey);
  getElement("sign-in").hidden = Boolean(session);
  getElement("navigation").hidden = !session;
  view.replaceChildren();
  showError(message);
  enterRoute();
}

getElement("sign-in").addEventListener("submit", async (event) => {
  event.preventDefault();
  if (session) return;
  const current = ++generation;
  const credentials = { accessKey: getElement("access-key").value.trim(), secretKey: getElement("secret-key").value.trim() };
  // The gateway verifies the key before the role, so AccessDenied means a valid key of an ordinary user.
  const error = await fetchJson(credentials, "admin/traffic").then(() => null, (failure) => failure);
  if (current !== generation) return;
  if (error && error.code !== "AccessDenied") return showError(describeError(error));
  getElement("sign-in").reset();
  setSession({ ...credentials, isAdministrator: !error });
});

getElement("sign-out").addEventListener("click", () => {
  history.replaceState(null, "", location.pathname);
  setSession(null);
});

view.addEventListener("input", ({ target }) => {
  history.replaceState(history.state, "", formatRoute({ ...parseRoute(), search: target.value, page: 1, cursor: "" }));
  generation++;
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refreshView, debounceMilliseconds);
});

view.addEventListener("click", async ({ target, detail: clickCount }) => {
  const button = target.closest("button[data-action]"), actingSession = session;
  // The first click of a double click may have put another button under the pointer.
  if (!button || clickCount > 1) return;
  showError(null, "action-error");
  const error = await runAction(session, button).catch((failure) => failure);
  if (session !== actingSession) return;
  if (error) showError(`Could not ${button.dataset.action}: ${describeError(error)}`, "action-error");
  refreshView();
});

history.scrollRestoration = "manual";
addEventListener("scroll", () => {
  clearTimeout(scrollTimer);
  scrollTimer = setTimeout(saveScrollPosition, debounceMilliseconds);
});
// A click may follow a link before the timer has run.
addEventListener("click", saveScrollPosition);
addEventListener("beforeunload", saveScrollPosition);
addEventListener("hashchange", enterRoute);
document.addEventListener("visibilitychange", () => {
  if (!document.hidden && view.hasChildNodes() && Date.now() - renderedAt > 2 * refreshMilliseconds) showStale("Refreshing.");
  refreshView();
});
// The back/forward cache keeps this page while another one in the tab may sign out, so it must hold neither the key nor data.
addEventListener("pagehide", () => {
  generation++;
  session = null;
  getElement("sign-in").reset();
  view.replaceChildren();
});
const loadSession = () => setSession(JSON.parse(sessionStorage.getItem(storageKey)));
addEventListener("pageshow", ({ persisted }) => persisted && loadSession());
loadSession();
