// A job's running tasks, the results of the others, and the log of a failed one.

import { fetchJson, scanResults } from "./api.js";
import {
  createBadge, createCard, createElement, createLink, createNote, createTable, formatBytes, formatCount, formatDuration,
} from "./elements.js";
import { createObjectLink } from "./objects.js";
import { createPager, formatRoute, matchesSearch, pageSize } from "./route.js";

const maxListedFileCount = 10;

export const countFailures = (job) => job.failed_count + (job.failed_reducer_count ?? 0);
// The counts of a cancelled job include the tasks that the cancellation has ended.
export const describeFailures = (job) => (job.state === "cancelled" ? "Failed or cancelled" : "Failed");
const countResults = (job) => job.succeeded_count + job.failed_count + (job.ended_reducer_count ?? 0);
const listVariables = ({ variables }) => Object.entries(variables ?? {}).map(([name, value]) => `${name}=${value}`);
const decodeBase64 = (text = "") => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
// A pre.tail opens at its end, where the cause of a failure usually is.
const createText = (bytes, selector = "pre.tail") => bytes.length > 0 && createElement(selector, new TextDecoder().decode(bytes));

function describeTask({ task, input, phase, reducer, group }) {
  if (phase !== undefined) return `phase ${phase}, ${group === undefined ? `reducer ${reducer}` : `group ${group}`}`;
  return [task, input !== task && input].filter(Boolean).join(" ");
}

// fetchResultPage returns a page of the results that match the route's search, and one more if there is a next page.
async function fetchResultPage(credentials, { search, page }, id, failedOnly) {
  const offset = (page - 1) * pageSize, results = [];
  let skipCount = search ? offset : 0;
  for await (const result of scanResults(credentials, id, failedOnly, offset - skipCount)) {
    const { code, message, stderr } = result.error ?? result;
    const texts = [describeTask(result), listVariables(result), result.node, code, message, stderr];
    if (!matchesSearch(search, ...texts) || skipCount-- > 0) continue;
    if (results.push(result) > pageSize) break;
  }
  return results;
}

// lastPage avoids a scan of the results while their count has not changed. A new one can belong to any page.
let lastPage = {};

function createDetails(job, result) {
  const { error, files = [] } = result;
  if (!error) {
    return [
      [result.output, ...files.slice(0, maxListedFileCount)].map((url) => url && [createObjectLink(url), " "]),
      files.length > maxListedFileCount && createNote(`and ${formatCount(files.length - maxListedFileCount)} more files`),
      result.stderr && createElement("pre.tail", result.stderr),
    ];
  }
  return [
    error.message, error.stderr && createElement("pre.tail", error.stderr),
    result.stdout && [createNote("stdout"), createText(decodeBase64(result.stdout), "pre")],
    result.log_id && createElement("div",
      createLink(formatRoute({ path: `/jobs/${job.id}/logs/${result.log_id}` }), "Full log", "a.log")),
    result.log_error && createNote(`The full log is missing: ${result.log_error}`),
  ];
}

// renderResults shows the failures of a job that has some, unless the route asks for all tasks.
export async function renderResults(credentials, route, job) {
  const hasFailures = countFailures(job) > 0 || job.state === "failed", failedOnly = hasFailures && !route.all;
  const count = failedOnly ? countFailures(job) : countResults(job);
  const key = JSON.stringify([credentials.accessKey, route, job.state, failedOnly, count]);
  let page = lastPage;
  if (page.key !== key) page = lastPage = { key, results: await fetchResultPage(credentials, route, job.id, failedOnly) };
  const listed = page.results.slice(0, pageSize);
  const listedEnd = listed.length && (route.page - 1) * pageSize + listed.length;
  const hasTotal = failedOnly && count > 0 && !route.search;
  const pager = createPager(route, {
    label: "Search input, variable, node, error or stderr", rowCount: listed.length,
    hasNext: page.results.length > pageSize, totalCount: hasTotal ? Math.max(count, listedEnd) : undefined,
  });
  if (hasFailures) {
    const otherRoute = formatRoute({ path: route.path, all: failedOnly && "true" });
    pager.prepend(createLink(otherRoute, failedOnly ? "All tasks" : "Failures only", "a.filter"));
  }
  return createCard(failedOnly ? `${describeFailures(job)} tasks` : "Tasks", pager, createElement("div.failures", createTable(listed, [
    ["Task", (result) => [
      [describeTask(result), ...listVariables(result)].map((text) => createElement("div", createElement("code", text))),
      createNote([result.node, result.seconds && formatDuration(result.seconds)].filter(Boolean).join(", ")),
    ]],
    ["Result", ({ error }) => (error ? createBadge(error.code === "Cancelled" ? "neutral" : "bad", error.code) : createBadge("good", "succeeded"))],
    ["Details", (result) => createDetails(job, result)],
  ], describeTask)));
}

// renderRunningTasks asks every storage node, so for more than a page of tasks it waits until the route asks for them.
export async function renderRunningTasks(credentials, route, job) {
  if (job.state !== "running" || job.running_count === 0) return null;
  if (job.running_count > pageSize && !route.running) {
    return createCard("Running tasks", createLink(formatRoute({ ...route, running: "true" }), "Show", "a.running"));
  }
  const { logs } = await fetchJson(credentials, `jobs/${job.id}/logs`, { include_silent: true });
  const matches = logs.filter((log) => matchesSearch(route.search, describeTask(log), log.node));
  return createCard("Running tasks", matches.length > pageSize && createNote(`${pageSize} of ${formatCount(matches.length)}; search below for others`),
    createElement("div.running", createTable(matches.slice(0, pageSize), [
      ["Task", (log) => [createElement("code", describeTask(log)), createNote(log.node)]],
      ["Recent stderr", (log) => createText(decodeBase64(log.data))],
    ], (log) => `${log.node} ${log.attempt}`)));
}

function createStreamCard(title, { head, tail, size }) {
  const [headBytes, tailBytes] = [head, tail].map(decodeBase64);
  const omittedCount = size - headBytes.length - tailBytes.length;
  const content = omittedCount === 0 ? createText(new Uint8Array([...headBytes, ...tailBytes])) :
    [createText(headBytes, "pre"), createNote(`${formatCount(omittedCount)} bytes were not kept.`), createText(tailBytes)];
  return createCard(title, createNote(formatBytes(size)), createElement("div.stream", content));
}

// lastLog avoids fetching a log at each refresh, since it never changes. The job's status shows whether it is still there.
let lastLog = {};

export async function renderLog(credentials, jobId, logId) {
  const path = `jobs/${jobId}/logs/${logId}`, key = `${credentials.accessKey} ${path}`;
  let log = lastLog;
  if (log.key !== key) log = lastLog = { key, ...await fetchJson(credentials, path) };
  else await fetchJson(credentials, `jobs/${jobId}`);
  return [
    createElement("div.title", createElement("h1", "A failed task of job ", createLink(`#/jobs/${jobId}`, jobId))),
    createStreamCard("stderr", log.stderr),
    createStreamCard("stdout", log.stdout),
  ];
}
