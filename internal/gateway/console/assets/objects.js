// A user's usage, buckets and objects.

import { createButton } from "./actions.js";
import { fetchJson, listObjects } from "./api.js";
import {
  createBar, createCard, createElement, createFigure, createLink, createNote, createTable, formatBytes, formatCount,
  formatTime,
} from "./elements.js";
import { createSearchField, formatRoute, pageSize } from "./route.js";

export const createPrefixLink = (bucket, prefix, text) =>
  createLink(formatRoute({ path: "/objects", bucket, prefix }), createElement("code", text));

// createObjectLink returns a link for an s3:// URL that ends in a slash, and a download button for any other.
export function createObjectLink(url) {
  const [, bucket, key] = url.match(/^s3:\/\/([^/]+)\/(.*)$/s) ?? [];
  if (!bucket) return createElement("code", url);
  if (url.endsWith("/")) return createPrefixLink(bucket, key, url);
  return createButton("download", createElement("code", key.split("/").at(-1)), bucket, key);
}

function createUsageFigures(usage) {
  const { storage_bytes: maxBytes, task_count: maxTaskCount } = usage.quota;
  const describeQuota = maxBytes === undefined ? createNote("No quota") : [
    createBar(maxBytes, [usage.total_bytes < maxBytes ? "accent" : "bad", usage.total_bytes]),
    createNote(`of a quota of ${formatBytes(maxBytes)}`),
  ];
  return createElement("div.columns",
    createFigure("Storage used", formatBytes(usage.total_bytes), describeQuota),
    createFigure("Objects", formatCount(usage.object_count), createNote(formatBytes(usage.object_bytes))),
    createFigure("Old versions", formatBytes(usage.retained_bytes),
      createNote(`and ${formatBytes(usage.part_bytes)} in open uploads`)),
    createFigure("Concurrent tasks", maxTaskCount === undefined ? "No quota" : `up to ${formatCount(maxTaskCount)}`));
}

export async function renderBuckets(credentials) {
  const [usage, { buckets }, { grants }] = await Promise.all(
    ["usage", "usage/buckets", "grants"].map((path) => fetchJson(credentials, path)));
  const managedNames = new Set(buckets.map(({ bucket }) => bucket));
  const shared = grants.filter(({ bucket }) => !managedNames.has(bucket));
  const createSizeColumn = (title, field) => [title, (row) => formatBytes(row[field]), "number"];
  return [
    createUsageFigures(usage),
    createCard("Buckets", null, buckets.length === 0 ? createNote("You have no bucket. Create one with mobula mb.") :
      createTable(buckets, [
        ["Bucket", ({ bucket }) => createPrefixLink(bucket, "", bucket)],
        ["Owner", ({ owner }) => owner],
        ["Objects", (row) => formatCount(row.object_count), "number"],
        createSizeColumn("Size", "object_bytes"),
        createSizeColumn("Old versions", "retained_bytes"),
        createSizeColumn("Open uploads", "part_bytes"),
      ], ({ bucket }) => bucket)),
    shared.length > 0 && createCard("Shared with you", null, createTable(shared, [
      ["Prefix", ({ bucket, prefix }) => createPrefixLink(bucket, prefix, `${bucket}/${prefix}`)],
      ["Permission", ({ permission, group }) => [permission, group && createNote(`through the group ${group}`)]],
    ], JSON.stringify)),
  ];
}

function createBreadcrumbs({ bucket, prefix }) {
  const segments = prefix.match(/[^/]*\/|[^/]+/g) ?? [];
  return createElement("h1.breadcrumbs", createPrefixLink(bucket, "", `${bucket}/`),
    segments.map((segment, index) => createPrefixLink(bucket, segments.slice(0, index + 1).join(""), segment)));
}

export async function renderObjects(credentials, route) {
  const { bucket, prefix, search, cursor } = route;
  const page = await listObjects(credentials, bucket, { prefix: prefix + search, cursor, limit: pageSize });
  const rows = [...page.prefixes.map((key) => ({ key, isPrefix: true })), ...page.objects];
  const createName = ({ key, isPrefix }) => {
    const name = key.slice(prefix.length);
    return isPrefix ? createPrefixLink(bucket, key, name) : createElement("code", name || "(this prefix's own object)");
  };
  const pager = createElement("div.pager", createSearchField(route, "Names that start with"),
    cursor && createLink(formatRoute({ ...route, cursor: "" }), "First page"),
    page.nextCursor && createLink(formatRoute({ ...route, cursor: page.nextCursor }), "Next", "a.next"));
  return [
    createElement("div.title", createBreadcrumbs(route)),
    createCard("Objects", pager, rows.length === 0 ? createNote("No key starts like this.") : createTable(rows, [
      ["Name", createName],
      ["Size", ({ isPrefix, size }) => !isPrefix && formatBytes(size), "number"],
      ["Modified", ({ isPrefix, modified }) => !isPrefix && formatTime(modified), "number"],
      ["", ({ isPrefix, key }) => !isPrefix && createButton("download", "Download", bucket, key), "number"],
    ], ({ key }) => key)),
  ];
}
