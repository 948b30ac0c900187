// Signature Version 4. A request's authority is its signature, never a cookie, so another site cannot make one.

const encoder = new TextEncoder();
const algorithm = "AWS4-HMAC-SHA256";

const encodeHex = (buffer) => Array.from(new Uint8Array(buffer), (byte) => byte.toString(16).padStart(2, "0")).join("");
const computeHash = async (text) => encodeHex(await crypto.subtle.digest("SHA-256", encoder.encode(text)));
const escapeCharacter = (character) => `%${character.charCodeAt(0).toString(16).toUpperCase()}`;
const formatTimestamp = () => new Date().toISOString().replace(/[-:]|\.\d+/g, "");
const listScope = (timestamp) => [timestamp.slice(0, 8), "mobula", "s3", "aws4_request"];

export const encodeComponent = (text) => encodeURIComponent(text).replace(/[!'()*]/g, escapeCharacter);

// formatQuery returns the canonical form of the parameters that are not empty.
export function formatQuery(parameters) {
  const names = Object.keys(parameters).filter((name) => parameters[name] !== "").sort();
  return names.map((name) => `${name}=${encodeComponent(parameters[name])}`).join("&");
}

async function computeHmac(keyBytes, text) {
  const key = await crypto.subtle.importKey("raw", keyBytes, { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  return crypto.subtle.sign("HMAC", key, encoder.encode(text));
}

async function computeSignature(secretKey, timestamp, canonicalLines) {
  const scope = listScope(timestamp), digest = await computeHash(canonicalLines.join("\n"));
  let signature = encoder.encode(`AWS4${secretKey}`);
  for (const text of [...scope, [algorithm, timestamp, scope.join("/"), digest].join("\n")]) {
    signature = await computeHmac(signature, text);
  }
  return encodeHex(signature);
}

// signRequest returns the request's headers. path and query must be in canonical form.
export async function signRequest({ accessKey, secretKey }, { method, path, query, body = "" }) {
  const timestamp = formatTimestamp(), payloadHash = await computeHash(body);
  const headers = { "x-amz-content-sha256": payloadHash, "x-amz-date": timestamp, "x-amz-mobula-addressing": "path" };
  const signed = Object.entries({ host: location.host, ...headers }), names = signed.map(([name]) => name).join(";");
  const signature = await computeSignature(secretKey, timestamp,
    [method, path, query, ...signed.map((header) => header.join(":")), "", names, payloadHash]);
  const credential = [accessKey, ...listScope(timestamp)].join("/");
  headers.authorization = `${algorithm} Credential=${credential}, SignedHeaders=${names}, Signature=${signature}`;
  return headers;
}

// presignQuery returns the query that permits a GET of path with these parameters.
export async function presignQuery({ accessKey, secretKey }, path, parameters, lifetimeSeconds) {
  const timestamp = formatTimestamp();
  const query = formatQuery({
    ...parameters, "X-Amz-Algorithm": algorithm, "X-Amz-Credential": [accessKey, ...listScope(timestamp)].join("/"),
    "X-Amz-Date": timestamp, "X-Amz-Expires": lifetimeSeconds, "X-Amz-SignedHeaders": "host",
  });
  const canonicalLines = ["GET", path, query, `host:${location.host}`, "", "host", "UNSIGNED-PAYLOAD"];
  return `${query}&X-Amz-Signature=${await computeSignature(secretKey, timestamp, canonicalLines)}`;
}
