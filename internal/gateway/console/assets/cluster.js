// The administrators' view: capacity, traffic, sites, shards and nodes.

import { fetchJson } from "./api.js";
import {
  createBadge, createBanner, createBar, createCard, createElement, createFigure, createNote, createTable, formatBytes, formatCount, sumValues,
} from "./elements.js";
import { createPlot } from "./plot.js";

const maxListedNodes = 100;
const maxListedProblems = 5;
const healthTones = { healthy: "good", degraded: "warn" };
const replicaTones = { voter: "neutral", joining: "warn", leaving: "warn", recovering: "warn" };
const nearlyFullFraction = 0.85;
// rateIntervalCount is the number of intervals over which the present request rate is averaged.
const rateIntervalCount = 5;

export async function renderCluster(credentials) {
  const [status, traffic] = await Promise.all([fetchJson(credentials, "admin/status"), fetchJson(credentials, "admin/traffic")]);
  const nodes = status.nodes.filter((node) => node.state !== "removed");
  return [
    createBanner("warn", status.warning),
    createProblems(status),
    createElement("div.columns", createFigures(status, nodes, traffic)),
    createElement("div.columns.wide", createTrafficPlots(traffic)),
    createElement("div.columns", status.sites.map((site) => createSite(site))),
    createGroups(status.groups),
    createNodes(nodes),
  ];
}

function createProblems({ health, problems }) {
  const omittedCount = problems.length - maxListedProblems;
  return problems.length > 0 && createElement(`div.banner.${healthTones[health] ?? "bad"}`,
    problems.slice(0, maxListedProblems).map((problem) => createElement("div", problem)), omittedCount > 0 && `and ${omittedCount} more`);
}

// createUsage takes nodes or sites.
function createUsage(stores) {
  const capacity = sumValues(stores, (store) => store.capacity_bytes), free = sumValues(stores, (store) => store.free_bytes);
  return capacity > 0 && [
    createBar(capacity, [capacity - free > nearlyFullFraction * capacity ? "bad" : "accent", capacity - free]),
    createNote(`${formatBytes(free)} free of ${formatBytes(capacity)}`),
  ];
}

function createFigures(status, nodes, traffic) {
  const downCount = nodes.filter((node) => !node.live).length;
  const recent = traffic.intervals.slice(-rateIntervalCount);
  const formatRate = (getCount) => formatCount(sumValues(recent, getCount) / Math.max(recent.length * traffic.interval_seconds, 1));
  const formatSum = (field) => formatCount(sumValues(nodes, (node) => (node.live ? node[field] : 0)));
  return [
    createFigure("Live nodes", `${formatCount(nodes.length - downCount)} of ${formatCount(nodes.length)}`,
      createBadge(healthTones[status.health] ?? "bad", status.health)),
    createFigure("Requests per second", formatRate(({ reads, writes }) => reads.count + writes.count),
      createNote(`${formatRate((interval) => interval.error_count)} failing, ${traffic.gateway_count} gateways`)),
    createFigure("Stored copies", formatSum("copy_count"), createUsage(status.sites)),
    createFigure("Copies to repair", formatSum("pending_repair_count"), createNote(`${formatSum("garbage_count")} to delete`)),
    createFigure("Running tasks", formatSum("running_task_count"), createNote(`${formatSum("queued_task_count")} queued`)),
  ];
}

function createTrafficPlots({ intervals, interval_seconds: seconds }) {
  const gaps = intervals.map((interval) => Boolean(interval.incomplete));
  const selectRate = (getCount) => intervals.map((interval) => (interval.incomplete && getCount(interval) === 0 ? null : getCount(interval) / seconds));
  const selectLatency = (kind, field) => intervals.map((interval) => (interval[kind].count > 0 ? interval[kind][field] : null));
  return [
    createPlot("Requests per second", seconds, gaps, [
      { label: "reads", className: "accent", values: selectRate((interval) => interval.reads.count) },
      { label: "writes", className: "second", values: selectRate((interval) => interval.writes.count) },
      // This line is on top, because it equals another when all requests fail.
      { label: "failed", className: "bad", values: selectRate((interval) => interval.error_count).map((rate) => rate || null) },
    ]),
    createPlot("Latency in milliseconds", seconds, gaps, [
      { label: "read p50", className: "accent", values: selectLatency("reads", "p50_ms") },
      { label: "p99", className: "accent.dashed", values: selectLatency("reads", "p99_ms") },
      { label: "write p50", className: "second", values: selectLatency("writes", "p50_ms") },
      { label: "p99", className: "second.dashed", values: selectLatency("writes", "p99_ms") },
    ]),
  ];
}

function createSiteState(site) {
  if (site.state !== "active") return createBadge("warn", site.state);
  return site.reachable ? createBadge("good", "reachable") : createBadge("bad", "unreachable");
}

function createSite(site) {
  return createCard(site.name, createSiteState(site),
    createElement("div", `${formatCount(site.live_node_count)} of ${formatCount(site.node_count)} nodes live`),
    site.witness ? createNote("The witness holds metadata only.") : createUsage([site]));
}

function createReplica(group, replica) {
  const isVoter = replica.state === "voter";
  const tone = isVoter && replica.node === group.leader ? "accent" : replicaTones[replica.state] ?? "bad";
  const badge = createBadge(tone, isVoter ? replica.node : `${replica.node}: ${replica.state}`);
  badge.title = replica.detail ?? "";
  return badge;
}

function createGroups(groups) {
  return createCard("Metadata shards", null, createTable(groups, [
    ["Group", (group) => group.name, "name"],
    ["Leader", (group) => group.leader || createBadge("bad", "none"), "name"],
    ["Replicas", (group) => createElement("div.tags", group.replicas.map((replica) => createReplica(group, replica)))],
    ["Term", (group) => formatCount(group.term), "number"],
    ["Applied", (group) => formatCount(group.applied_index), "number"],
    ["Lag", (group) => formatCount(Math.max(0, ...group.replicas.map((replica) => replica.lag))), "number"],
  ]));
}

function createNodeState(node) {
  if (!node.live) return createBadge("bad", "down");
  if (node.problem) return [createBadge("bad", "failed"), createNote(node.problem)];
  if (node.state !== "active") return createBadge("warn", node.state);
  return (node.task_state ?? "accepted") === "accepted" ? createBadge("good", "live") : createBadge("warn", node.task_state);
}

// createNodes lists the nodes that need attention first, and then the storage nodes.
function createNodes(nodes) {
  const computeRank = (node) => (!node.live || node.problem ? 0 : node.state !== "active" ? 1 : node.capacity_bytes > 0 ? 2 : 3);
  const listed = nodes.toSorted((a, b) => computeRank(a) - computeRank(b)).slice(0, maxListedNodes);
  const renderStorageCount = (field) => (node) => node.live && node.capacity_bytes > 0 && formatCount(node[field]);
  return createCard("Nodes", listed.length < nodes.length && createNote(`${listed.length} of ${formatCount(nodes.length)}; mobula admin status lists all.`),
    createTable(listed, [
      ["Name", (node) => node.name],
      ["State", createNodeState],
      ["Site", (node) => node.site],
      ["Roles", (node) => createNote(node.roles.join(", "))],
      ["Address and version", (node) => [createElement("code.muted", node.address), createNote(node.version)]],
      ["Space", (node) => node.live && createUsage([node])],
      ["Copies", renderStorageCount("copy_count"), "number"],
      ["To repair", renderStorageCount("pending_repair_count"), "number"],
      ["Tasks", renderStorageCount("running_task_count"), "number"],
    ]));
}
