// The view's state is in the URL's fragment, as #/PATH?search=TEXT&page=N, so that a reload and the history keep it.

import { createElement, createNote, formatCount } from "./elements.js";

export const pageSize = 100;
const maxPage = 10_000_000;

export function parseRoute() {
  const [path, query] = location.hash.slice(1).split("?");
  const parameters = new URLSearchParams(query);
  return { path, search: parameters.get("search") ?? "", page: Math.min(Math.max(Number.parseInt(parameters.get("page")) || 1, 1), maxPage) };
}

export function formatRoute({ path, search, page }) {
  const query = new URLSearchParams([["search", search], ["page", page > 1 ? page : ""]].filter(([, value]) => value));
  return query.size > 0 ? `#${path}?${query}` : `#${path}`;
}

export const matchesSearch = (search, ...texts) => texts.flat().some((text) => text?.toLowerCase().includes(search.trim().toLowerCase()));

// createPager returns the search field and the links of a page with rowCount rows. totalCount may be unknown.
export function createPager(route, { label, rowCount, hasNext, totalCount }) {
  const search = Object.assign(createElement("input.search"), { type: "search", placeholder: label, ariaLabel: label, value: route.search });
  const createLink = (className, text, page) => Object.assign(createElement(`a.${className}`, text), { href: formatRoute({ ...route, page }) });
  const offset = (route.page - 1) * pageSize;
  const range = rowCount > 0 ? `${formatCount(offset + 1)}–${formatCount(offset + rowCount)}` : "0";
  return createElement("div.pager", search, createNote(totalCount === undefined ? range : `${range} of ${formatCount(totalCount)}`),
    route.page > 1 && createLink("previous", "Previous", route.page - 1), hasNext && createLink("next", "Next", route.page + 1));
}
