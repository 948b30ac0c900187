// The list of jobs, and one job with its failures.

import { fetchJson, getGatewayTime, scanFailures } from "./api.js";
import {
  createBadge, createBanner, createBar, createCard, createElement, createFigure, createNote, createTable, formatCount, formatDuration, sumValues,
} from "./elements.js";
import { createPager, matchesSearch, pageSize } from "./route.js";

const maxListedJobCount = 2000;
const stateTones = { running: "accent", succeeded: "good", failed: "bad" };

const createStateBadge = (job) => (job.waiting && job.state !== "queued" ? createBadge("warn", "waiting") : createBadge(stateTones[job.state] ?? "neutral", job.state));
const formatJobDuration = (job) => formatDuration(((job.ended_at ? new Date(job.ended_at) : getGatewayTime()) - new Date(job.submitted_at)) / 1000);
const formatSubmission = (job) => new Date(job.submitted_at).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
const isMap = ({ type }) => type === "map" || type === "worker";
const countReducers = (job) => (job.group_count ?? 0) + sumValues(job.phases, (phase) => (phase.group_by || phase.group_by_key ? 0 : phase.reducer_count ?? 0));
const countFailures = (job) => job.failed_count + (job.failed_reducer_count ?? 0);

// createProgress returns a bar for the inputs, and one for the reduce tasks if there are any.
function createProgress(job) {
  const reducerCount = countReducers(job), failedCount = job.failed_reducer_count ?? 0;
  const endedCount = job.state === "succeeded" ? reducerCount : job.ended_reducer_count ?? 0;
  const isReducing = job.state === "running" && !isMap(job.phases[job.current_phase]);
  return [
    createBar(job.input_count, ["good", job.succeeded_count], ["bad", job.failed_count]),
    createNote(`${formatCount(job.succeeded_count + job.failed_count)} of ${formatCount(job.input_count)} inputs`),
    reducerCount > 0 && [
      createBar(reducerCount, ["good", endedCount - failedCount], ["bad", failedCount]),
      createNote(`${isReducing ? "reducing: " : ""}${formatCount(endedCount)} of ${formatCount(reducerCount)} reducers${failedCount > 0 ? `, ${formatCount(failedCount)} failed` : ""}`),
    ],
  ];
}

const createJobLink = (id) => Object.assign(createElement("a", createElement("code", id)), { href: `#/jobs/${id}` });

export async function renderJobs(credentials, route) {
  const { jobs, next_cursor: hasOlderJobs } = await fetchJson(credentials, "jobs", `limit=${maxListedJobCount}&newest_first=true`);
  if (jobs.length === 0) return [createCard("Jobs", null, createNote("There are no jobs. Start one with mobula run."))];
  const matches = jobs
    .filter((job) => matchesSearch(route.search, job.id, job.name, job.owner, job.state, job.waiting && "waiting", job.inputs ?? [], job.phases.map((phase) => phase.command)))
    .sort((a, b) => (b.state === "running") - (a.state === "running") || new Date(b.submitted_at) - new Date(a.submitted_at));
  const listed = matches.slice((route.page - 1) * pageSize, route.page * pageSize);
  const pager = createPager(route, {
    label: "Search ID, owner, state, first inputs or command", rowCount: listed.length, hasNext: matches.length > route.page * pageSize, totalCount: matches.length,
  });
  return [createCard("Jobs", pager, createTable(listed, [
    ["Job", (job) => [createJobLink(job.id), job.name && createNote(job.name), createNote(`${job.owner}, ${formatSubmission(job)}`)]],
    ["State", (job) => [createStateBadge(job), job.waiting && createElement("div.muted.reason", job.waiting)]],
    ["Commands", (job) => job.phases.map((phase) => createElement("code.command", createElement("span.muted", `${phase.type} `), phase.command))],
    ["Progress", createProgress],
    ["Failed", (job) => formatCount(countFailures(job)), "number"],
    ["Duration", formatJobDuration, "number"],
  ], (job) => job.id), hasOlderJobs && createNote(`These are the newest ${formatCount(maxListedJobCount)} jobs. mobula job ls lists all.`))];
}

function describeTask({ task, input, variables, phase, reducer, group }) {
  if (phase !== undefined) return `phase ${phase}, ${group === undefined ? `reducer ${reducer}` : `group ${group}`}`;
  return [task, input !== task && input, ...Object.entries(variables ?? {}).map(([name, value]) => `${name}=${value}`)].filter(Boolean).join(" ");
}

// fetchFailurePage returns a page of the failures that match the route's search, and one more if there is a next page.
async function fetchFailurePage(credentials, { search, page }, id) {
  const offset = (page - 1) * pageSize, results = [];
  let skipCount = search ? offset : 0;
  for await (const result of scanFailures(credentials, id, offset - skipCount)) {
    if (!matchesSearch(search, describeTask(result), result.node, result.error.code, result.error.message, result.error.stderr) || skipCount-- > 0) continue;
    if (results.push(result) > pageSize) break;
  }
  return results;
}

// lastFailures avoids a scan of the results while the job's failures have not changed. A new one can belong to any page.
let lastFailures = {};

async function renderFailures(credentials, route, job) {
  const key = JSON.stringify([credentials.accessKey, route, job.state]), count = countFailures(job);
  let failures = lastFailures;
  if (failures.key !== key || failures.count !== count) {
    failures = lastFailures = { key, count, results: await fetchFailurePage(credentials, route, job.id) };
  }
  const listed = failures.results.slice(0, pageSize);
  const pager = createPager(route, {
    label: "Search input, node, error or stderr", rowCount: listed.length, hasNext: failures.results.length > pageSize, totalCount: route.search || count === 0 ? undefined : Math.max(count, listed.length && (route.page - 1) * pageSize + listed.length),
  });
  return createCard("Failures", pager, createElement("div.failures", createTable(listed, [
    ["Task", (result) => [createElement("code", describeTask(result)), createNote(result.node)]],
    ["Error", ({ error }) => createBadge("bad", error.code)],
    ["Details", ({ error }) => [error.message, error.stderr && createElement("pre", error.stderr)]],
  ], describeTask)));
}

// The maps that follow current_phase run together with it.
function isCurrentPhase(job, phase) {
  const index = job.phases.indexOf(phase);
  return job.state === "running" && index >= job.current_phase && job.phases.slice(job.current_phase + 1, index + 1).every(isMap);
}

export async function renderJob(credentials, route, id) {
  const job = await fetchJson(credentials, `jobs/${id}`);
  const omittedCount = job.omitted_input_count ?? 0;
  return [
    createElement("div.title", createElement("h1", `Job ${job.id}`), createStateBadge(job)),
    createBanner("warn", job.waiting),
    createBanner("bad", job.error),
    createElement("div.columns",
      createFigure("Succeeded", formatCount(job.succeeded_count), createProgress(job)),
      createFigure("Failed", formatCount(countFailures(job)), job.failed_reducer_count > 0 && createNote(`${formatCount(job.failed_reducer_count)} in a reduce phase`)),
      createFigure("Running", job.waiting && job.running_count === 0 ? "unknown" : formatCount(job.running_count), createNote(`${formatCount(job.retry_count)} attempts retried`)),
      createFigure("Duration", formatJobDuration(job), createNote(`${job.owner}, ${formatSubmission(job)}`))),
    job.inputs && createCard("Inputs", omittedCount > 0 && createNote(`and ${formatCount(omittedCount)} more`),
      job.inputs.map((input) => createElement("div", createElement("code", input)))),
    createCard("Phases", createElement("code.muted", job.output), createTable(job.phases, [
      ["Type", (phase) => [phase.type, isCurrentPhase(job, phase) && [" ", createBadge("accent", "current")]], "narrow"],
      ["Command", (phase) => createElement("code", phase.command)],
    ])),
    (countFailures(job) > 0 || job.state === "failed") && await renderFailures(credentials, route, job),
  ];
}
