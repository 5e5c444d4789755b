// Authenticated reads of the HTTP API. All tabs share the token until the user signs out.

import { parseJson } from "./json.js";

const TOKEN_KEY = "blindtune-token";
const TIMEOUT_MILLISECONDS = 10000;

export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const getToken = () => localStorage.getItem(TOKEN_KEY);
export const setToken = (token) => localStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => localStorage.clear();

export async function fetchJson(path, allowStale, token = getToken()) {
  const response = await fetch(`/api/v1${path}`, {
    headers: {
      // Encoding leaves a valid token unchanged and makes any other text a legal header value.
      Authorization: `Bearer ${encodeURI(token)}`,
      "Blindtune-Allow-Stale": String(allowStale),
    },
    signal: AbortSignal.timeout(TIMEOUT_MILLISECONDS),
  });
  const body = parseJson(await response.text());
  if (!response.ok) throw new ApiError(response.status, body.error);
  return body;
}
