// Calls the JSON API and S3.

import { encodeComponent, formatQuery, presignQuery, signRequest } from "./signature.js";

const apiPrefix = "/_mobula/v1/";
const requestTimeoutMilliseconds = 15_000;
// A download's URL stays in the browser's history, and has to last only until the download starts or resumes.
const downloadLifetimeSeconds = 600;

// clockOffset is the gateway's clock minus the browser's, in milliseconds.
let clockOffset = 0;
export const getGatewayTime = () => new Date(Date.now() + clockOffset);

export class ApiError extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

// DOMParser counts as an HTML sink. The documents that it returns here are XML, and never enter the page.
const xmlPolicy = window.trustedTypes?.createPolicy("s3-xml", { createHTML: (text) => text });
const getText = (parent, name) => parent.querySelector(`:scope > ${name}`)?.textContent;

async function parseXml(response) {
  const text = await response.text();
  const parsed = new DOMParser().parseFromString(xmlPolicy?.createHTML(text) ?? text, "application/xml");
  if (parsed.querySelector("parsererror")) throw new ApiError({ message: "The gateway's answer is not valid XML." });
  return parsed.documentElement;
}

async function parseError(response) {
  if (!response.headers.get("Content-Type")?.includes("xml")) return response.json();
  const root = await parseXml(response);
  return { code: getText(root, "Code"), message: getText(root, "Message") };
}

// fetchSuccess returns a 2xx response.
async function fetchSuccess(url, options) {
  const signal = AbortSignal.timeout(requestTimeoutMilliseconds);
  const response = await fetch(url, { ...options, cache: "no-store", signal });
  // The Date header has whole seconds, so a small offset is only its rounding.
  const offset = new Date(response.headers.get("Date") ?? NaN) - Date.now();
  clockOffset = Math.abs(offset) > 2000 ? offset : 0;
  if (response.ok) return response;
  const fallback = { message: `The gateway answered with status ${response.status}.` };
  throw new ApiError(await parseError(response).catch(() => fallback));
}

async function sendRequest(credentials, path, { method = "GET", parameters = {}, body }) {
  if (!crypto.subtle) {
    throw new ApiError({ message: "The browser signs requests only over HTTPS or on a loopback address." });
  }
  if (/[^!-~]/.test(credentials.accessKey)) {
    throw new ApiError({ message: "The access key has a space or a character outside ASCII." });
  }
  const query = formatQuery(parameters), headers = await signRequest(credentials, { method, path, query, body });
  return fetchSuccess(query ? `${path}?${query}` : path, { method, headers, body });
}

export async function fetchJson(credentials, path, parameters) {
  return (await sendRequest(credentials, apiPrefix + path, { parameters })).json();
}

// postJson returns the response. value may be undefined.
export const postJson = (credentials, path, value) =>
  sendRequest(credentials, apiPrefix + path, { method: "POST", body: JSON.stringify(value) });

// scanResults yields the results of a job, after the first skipCount.
export async function* scanResults(credentials, jobId, failedOnly, skipCount) {
  const parameters = { allow_shift: true, failed: failedOnly, skip: skipCount };
  const response = await sendRequest(credentials, `${apiPrefix}jobs/${jobId}/results`, { parameters });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  try {
    for (let remainder = ""; ; ) {
      const { value, done } = await reader.read();
      if (done) throw new Error("The list of results is truncated.");
      const lines = (remainder + value).split("\n");
      remainder = lines.pop();
      for (const { result, error, end } of lines.map((line) => JSON.parse(line))) {
        if (error) throw new ApiError(error);
        if (end) return;
        yield result;
      }
    }
  } finally {
    reader.cancel().catch(() => {}); // The read has already reported a broken stream.
  }
}

// checkBucketName keeps a link from aiming a signed request at another path.
function checkBucketName(bucket) {
  if (!/^[a-z0-9][\w.-]*$/i.test(bucket)) {
    throw new ApiError({ code: "NotFound", message: `${JSON.stringify(bucket)} is not a bucket's name.` });
  }
}

// listObjects returns a page of the keys under prefix, as far as their next slash, and the cursor of the next page.
export async function listObjects(credentials, bucket, { prefix, cursor, limit }) {
  checkBucketName(bucket);
  const parameters = {
    "list-type": 2, "encoding-type": "url", delimiter: "/", prefix, "continuation-token": cursor, "max-keys": limit,
  };
  const root = await parseXml(await sendRequest(credentials, `/${bucket}`, { parameters }));
  const decodeKey = (element, name) => decodeURIComponent(getText(element, name).replaceAll("+", " "));
  return {
    prefixes: Array.from(root.querySelectorAll("CommonPrefixes"), (element) => decodeKey(element, "Prefix")),
    objects: Array.from(root.querySelectorAll("Contents"), (element) => ({
      key: decodeKey(element, "Key"), size: Number(getText(element, "Size")), modified: getText(element, "LastModified"),
    })),
    nextCursor: getText(root, "NextContinuationToken"),
  };
}

// prepareDownload returns a URL that saves the object's stored bytes, whatever headers it was stored with.
export async function prepareDownload(credentials, bucket, key) {
  checkBucketName(bucket);
  const segments = [bucket, ...key.split("/")].map(encodeComponent);
  const query = await presignQuery(credentials, `/${segments.join("/")}`, {
    "response-cache-control": "no-store",
    "response-content-disposition": `attachment; filename*=UTF-8''${segments.at(-1)}`,
    "response-content-encoding": "identity",
    "response-content-type": "application/octet-stream",
  }, downloadLifetimeSeconds);
  // A browser would resolve dot segments.
  const url = `/${segments.join(segments.some((segment) => /^\.\.?$/.test(segment)) ? "%2F" : "/")}?${query}`;
  // The browser's own download would not show the cause of a failure.
  await (await fetchSuccess(url)).body.cancel();
  return url;
}
