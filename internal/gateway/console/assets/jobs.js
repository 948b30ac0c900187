// The list of jobs, and one job with its tasks.

import { createButton } from "./actions.js";
import { fetchJson, getGatewayTime } from "./api.js";
import {
  createBadge, createBanner, createBar, createCard, createElement, createFigure, createLink, createNote, createTable,
  formatCount, formatDuration, formatTime, sumValues,
} from "./elements.js";
import { createObjectLink } from "./objects.js";
import { createPager, matchesSearch, pageSize } from "./route.js";
import { countFailures, describeFailures, renderResults, renderRunningTasks } from "./tasks.js";

const maxListedJobCount = 2000;
const stateTones = { running: "accent", succeeded: "good", failed: "bad" };

const createStateBadge = (job) => (job.waiting && job.state !== "queued" ? createBadge("warn", "waiting") : createBadge(stateTones[job.state] ?? "neutral", job.state));
const formatJobDuration = (job) => formatDuration(((job.ended_at ? new Date(job.ended_at) : getGatewayTime()) - new Date(job.submitted_at)) / 1000);
const isMap = ({ type }) => type === "map" || type === "worker";
const countReducers = (job) => (job.group_count ?? 0) + sumValues(job.phases, (phase) => (phase.group_by || phase.group_by_key ? 0 : phase.reducer_count ?? 0));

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
      createNote(`${isReducing ? "reducing: " : ""}${formatCount(endedCount)} of ${formatCount(reducerCount)} reducers${failedCount > 0 ? `, ${formatCount(failedCount)} ${describeFailures(job).toLowerCase()}` : ""}`),
    ],
  ];
}

const createJobLink = (id) => createLink(`#/jobs/${id}`, createElement("code", id));

export async function renderJobs(credentials, route) {
  const parameters = { limit: maxListedJobCount, newest_first: true };
  const { jobs, next_cursor: hasOlderJobs } = await fetchJson(credentials, "jobs", parameters);
  if (jobs.length === 0) return [createCard("Jobs", null, createNote("There are no jobs. Start one with mobula run."))];
  const matches = jobs
    .filter((job) => matchesSearch(route.search, job.id, job.name, job.owner, job.state, job.waiting && "waiting", job.inputs ?? [], job.phases.map((phase) => phase.command)))
    .sort((a, b) => (b.state === "running") - (a.state === "running") || new Date(b.submitted_at) - new Date(a.submitted_at));
  const listed = matches.slice((route.page - 1) * pageSize, route.page * pageSize);
  const pager = createPager(route, {
    label: "Search ID, owner, state, first inputs or command", rowCount: listed.length, hasNext: matches.length > route.page * pageSize, totalCount: matches.length,
  });
  return [createCard("Jobs", pager, createTable(listed, [
    ["Job", (job) => [createJobLink(job.id), job.name && createNote(job.name), createNote(`${job.owner}, ${formatTime(job.submitted_at)}`)]],
    ["State", (job) => [createStateBadge(job), job.waiting && createElement("div.muted.reason", job.waiting)]],
    ["Commands", (job) => job.phases.map((phase) => createElement("code.command", createElement("span.muted", `${phase.type} `), phase.command))],
    ["Progress", createProgress],
    ["Failed", (job) => [formatCount(countFailures(job)), job.state === "cancelled" && createNote("or cancelled")], "number"],
    ["Duration", formatJobDuration, "number"],
  ], (job) => job.id), hasOlderJobs && createNote(`These are the newest ${formatCount(maxListedJobCount)} jobs. mobula job ls lists all.`))];
}

// The maps that follow current_phase run together with it.
function isCurrentPhase(job, phase) {
  const index = job.phases.indexOf(phase);
  return job.state === "running" && index >= job.current_phase && job.phases.slice(job.current_phase + 1, index + 1).every(isMap);
}

export async function renderJob(credentials, route, id) {
  const job = await fetchJson(credentials, `jobs/${id}`);
  const omittedCount = job.omitted_input_count ?? 0;
  const taskCards = job.state === "queued" ? [] : await Promise.all([renderRunningTasks, renderResults].map((render) => render(credentials, route, job)));
  return [
    createElement("div.title", createElement("h1", `Job ${job.id}`), createStateBadge(job),
      job.retry_of && createElement("div.muted", "a retry of ", createJobLink(job.retry_of)),
      ["queued", "running"].includes(job.state) && createButton("cancel", "Cancel", job.id),
      ["failed", "cancelled"].includes(job.state) && createButton("retry", "Retry", job.id)),
    createBanner("warn", job.waiting),
    createBanner("bad", job.error),
    createElement("div.columns",
      createFigure("Succeeded", formatCount(job.succeeded_count), createProgress(job)),
      createFigure(describeFailures(job), formatCount(countFailures(job)), job.failed_reducer_count > 0 && createNote(`${formatCount(job.failed_reducer_count)} in a reduce phase`)),
      createFigure("Running", job.waiting && job.running_count === 0 ? "unknown" : formatCount(job.running_count), createNote(`${formatCount(job.retry_count)} attempts retried`)),
      createFigure("Duration", formatJobDuration(job), createNote(`${job.owner}, ${formatTime(job.submitted_at)}`))),
    job.inputs && createCard("Inputs", omittedCount > 0 && createNote(`and ${formatCount(omittedCount)} more`),
      job.inputs.map((input) => createElement("div", createElement("code", input)))),
    createCard("Phases", createObjectLink(job.output), createTable(job.phases, [
      ["Type", (phase) => [phase.type, isCurrentPhase(job, phase) && [" ", createBadge("accent", "current")]], "narrow"],
      ["Command", (phase) => createElement("code", phase.command)],
    ])),
    ...taskCards,
  ];
}
