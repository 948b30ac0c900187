// The view's state is in the URL's fragment, as #/PATH?search=TEXT&page=N, so that a reload and the history keep it.

import { createElement, createLink, createNote, formatCount } from "./elements.js";

export const pageSize = 100;
const maxPage = 10_000_000;
const textParameters = ["bucket", "prefix", "search", "cursor", "all", "running"];

export function parseRoute() {
  const [path, ...query] = location.hash.slice(1).split("?");
  const parameters = new URLSearchParams(query.join("?"));
  const page = Math.min(Math.max(Number.parseInt(parameters.get("page")) || 1, 1), maxPage);
  return { path, page, ...Object.fromEntries(textParameters.map((name) => [name, parameters.get(name) ?? ""])) };
}

export function formatRoute({ path, page, ...texts }) {
  const query = new URLSearchParams(Object.entries({ ...texts, page: page > 1 && page }).filter(([, value]) => value));
  return query.size > 0 ? `#${path}?${query}` : `#${path}`;
}

// getViewKey leaves out what only selects rows of a view.
export const getViewKey = ({ path, bucket, prefix }) => formatRoute({ path, bucket, prefix });

export const createSearchField = ({ search }, label) =>
  Object.assign(createElement("input.search"), { type: "search", placeholder: label, ariaLabel: label, value: search });

export const matchesSearch = (search, ...texts) => texts.flat().some((text) => text?.toLowerCase().includes(search.trim().toLowerCase()));

// createPager returns the search field and the links of a page with rowCount rows. totalCount may be unknown.
export function createPager(route, { label, rowCount, hasNext, totalCount }) {
  const createPageLink = (className, text, page) => createLink(formatRoute({ ...route, page }), text, `a.${className}`);
  const offset = (route.page - 1) * pageSize;
  const range = rowCount > 0 ? `${formatCount(offset + 1)}–${formatCount(offset + rowCount)}` : "0";
  return createElement("div.pager", createSearchField(route, label),
    createNote(totalCount === undefined ? range : `${range} of ${formatCount(totalCount)}`),
    route.page > 1 && createPageLink("previous", "Previous", route.page - 1),
    hasNext && createPageLink("next", "Next", route.page + 1));
}
