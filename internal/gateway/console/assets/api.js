// Calls the JSON API with Signature Version 4.

const encoder = new TextEncoder();
const emptyPayloadHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
const signedHeaders = "host;x-amz-date;x-amz-mobula-addressing";
const requestTimeoutMilliseconds = 15_000;

// clockOffset is the gateway's clock minus the browser's, in milliseconds.
let clockOffset = 0;
export const getGatewayTime = () => new Date(Date.now() + clockOffset);

export class ApiError extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

const encodeHex = (buffer) => Array.from(new Uint8Array(buffer), (byte) => byte.toString(16).padStart(2, "0")).join("");

async function computeHmac(keyBytes, text) {
  const key = await crypto.subtle.importKey("raw", keyBytes, { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  return crypto.subtle.sign("HMAC", key, encoder.encode(text));
}

// sendRequest returns the 2xx response to a GET. path and query must be in canonical form.
async function sendRequest({ accessKey, secretKey }, path, query = "") {
  if (!crypto.subtle) throw new ApiError({ message: "The browser signs requests only over HTTPS or on a loopback address." });
  if (/[^!-~]/.test(accessKey)) throw new ApiError({ message: "The access key has a space or a character outside ASCII." });
  const url = `/_mobula/v1/${path}`;
  const timestamp = new Date().toISOString().replace(/[-:]|\.\d+/g, "");
  const scope = [timestamp.slice(0, 8), "mobula", "s3", "aws4_request"];
  const canonicalRequest = ["GET", url, query, `host:${location.host}`, `x-amz-date:${timestamp}`, "x-amz-mobula-addressing:path", "", signedHeaders, emptyPayloadHash].join("\n");
  const digest = encodeHex(await crypto.subtle.digest("SHA-256", encoder.encode(canonicalRequest)));
  let signature = encoder.encode(`AWS4${secretKey}`);
  for (const text of [...scope, ["AWS4-HMAC-SHA256", timestamp, scope.join("/"), digest].join("\n")]) {
    signature = await computeHmac(signature, text);
  }
  const response = await fetch(query ? `${url}?${query}` : url, {
    cache: "no-store",
    signal: AbortSignal.timeout(requestTimeoutMilliseconds),
    headers: {
      "X-Amz-Date": timestamp,
      "X-Amz-Mobula-Addressing": "path",
      Authorization: `AWS4-HMAC-SHA256 Credential=${accessKey}/${scope.join("/")}, SignedHeaders=${signedHeaders}, Signature=${encodeHex(signature)}`,
    },
  });
  // The Date header has whole seconds, so a small offset is only its rounding.
  const offset = new Date(response.headers.get("Date") ?? NaN) - Date.now();
  clockOffset = Math.abs(offset) > 2000 ? offset : 0;
  if (response.ok) return response;
  throw new ApiError(await response.json().catch(() => ({ message: `The gateway answered with status ${response.status}.` })));
}

export async function fetchJson(credentials, path, query) {
  return (await sendRequest(credentials, path, query)).json();
}

// scanFailures yields the failed results of a job, after the first skipCount.
export async function* scanFailures(credentials, jobId, skipCount) {
  const response = await sendRequest(credentials, `jobs/${jobId}/results`, `allow_shift=true&failed=true&skip=${skipCount}`);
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
