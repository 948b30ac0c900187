// The list of jobs, and one job with its failures.

import { fetchFailures, fetchJson } from "./api.js";
import {
  createBadge, createBanner, createBar, createCard, createElement, createFigure, createNote, createTable, formatCount, formatDuration,
} from "./elements.js";

const maxListedJobs = 200;
const maxListedFailures = 100;
const stateTones = { running: "accent", succeeded: "good", failed: "bad" };

const createStateBadge = (job) => createBadge(stateTones[job.state] ?? "neutral", job.state);
const formatJobDuration = (job) => formatDuration(((job.ended_at ? new Date(job.ended_at) : new Date()) - new Date(job.submitted_at)) / 1000);
const formatSubmission = (job) => new Date(job.submitted_at).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
const createProgress = (job) => createBar(job.input_count, ["good", job.succeeded_count], ["bad", job.failed_count]);

function createJobLink(id) {
  const link = createElement("a", createElement("code", id));
  link.href = `#/jobs/${id}`;
  return link;
}

export async function renderJobs(credentials) {
  const { jobs } = await fetchJson(credentials, "jobs");
  jobs.sort((a, b) => (b.state === "running") - (a.state === "running") || new Date(b.submitted_at) - new Date(a.submitted_at));
  const table = createTable(jobs.slice(0, maxListedJobs), [
    ["Job", (job) => [createJobLink(job.id), createNote(`${job.owner}, ${formatSubmission(job)}`)]],
    ["State", createStateBadge],
    ["Commands", (job) => job.phases.map((phase) => createElement("code.command", createElement("span.muted", `${phase.type} `), phase.command))],
    ["Progress", (job) => [createProgress(job), createNote(`${formatCount(job.succeeded_count + job.failed_count)} of ${formatCount(job.input_count)}`)]],
    ["Failed", (job) => formatCount(job.failed_count), "number"],
    ["Duration", formatJobDuration, "number"],
  ]);
  return [createCard("Jobs", jobs.length > maxListedJobs && createNote(`${maxListedJobs} of ${formatCount(jobs.length)}`),
    jobs.length > 0 ? table : createNote("There are no jobs. Start one with mobula run."))];
}

// lastFailures avoids a scan of the results while a job's failures have not changed.
let lastFailures = {};

export async function renderJob(credentials, id) {
  const job = await fetchJson(credentials, `jobs/${id}`);
  const key = [id, job.state, Math.min(job.failed_count, maxListedFailures)].join();
  if (lastFailures.key !== key) {
    const hasFailures = job.failed_count > 0 || job.state === "failed";
    lastFailures = { key, results: hasFailures ? await fetchFailures(credentials, id, maxListedFailures) : [] };
  }
  const failures = lastFailures.results;
  return [
    createElement("div.title", createElement("h1", `Job ${job.id}`), createStateBadge(job)),
    createBanner("warn", job.waiting),
    createBanner("bad", job.error),
    createElement("div.columns",
      createFigure("Succeeded", formatCount(job.succeeded_count), createProgress(job), createNote(`of ${formatCount(job.input_count)} inputs`)),
      createFigure("Failed", formatCount(job.failed_count)),
      createFigure("Running", formatCount(job.running_count), createNote(`${formatCount(job.retry_count)} attempts retried`)),
      createFigure("Duration", formatJobDuration(job), createNote(`${job.owner}, ${formatSubmission(job)}`))),
    createCard("Phases", createElement("code.muted", job.output),
      createTable(job.phases, [["Type", (phase) => phase.type], ["Command", (phase) => createElement("code", phase.command)]])),
    failures.length > 0 && createCard("Failures",
      failures.length === maxListedFailures && createNote(`The first ${maxListedFailures}; mobula job results lists all.`),
      createTable(failures, [
        ["Input", (result) => [createElement("code", result.input ?? `phase ${result.phase}, reducer ${result.reducer}`), createNote(result.node)]],
        ["Error", ({ error }) => createBadge("bad", error.code)],
        ["Details", ({ error }) => [error.message, error.stderr && createElement("pre", error.stderr)]],
      ])),
  ];
}
