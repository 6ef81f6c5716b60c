// The proxy's API, as docs/api.md describes it.

import { notify } from "./parts.js";
import { openSocket } from "./socket.js";

export const FRESH_MS = 4000; // a status that was asked for longer ago than this may be false by now
const ORDER_WITHIN_MS = 15000;
const RECONNECT_MS = 1000;

class Refused extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

// A link signs this browser in: its token is kept, and taken out of sight. Any web site can send a browser to a
// link, so one never takes away what the present token may do.
async function signIn() {
  const inHash = new URLSearchParams(location.hash.slice(1)).get("token");
  const given = inHash ?? new URLSearchParams(location.search).get("token");
  if (!given) return false;
  history.replaceState(null, "", location.pathname + (inHash ? "" : location.hash));
  const objection = localStorage.token && (await objectionTo(given));
  if (objection) notify(`You stay signed in as before: ${objection}.`);
  else localStorage.token = given;
  return !objection;
}

async function objectionTo(token) {
  const reach = async (it) => {
    const { me, rooms } = await (await request("rooms", "GET", undefined, it, AbortSignal.timeout(ORDER_WITHIN_MS))).json();
    return me.roles.flatMap((role) => rooms.map(({ room }) => `${role} ${room}`));
  };
  const [now, offered] = await Promise.allSettled([reach(localStorage.token), reach(token)]);
  if (now.reason instanceof Refused) return undefined;
  if (offered.reason) return offered.reason.message;
  if (!now.value?.every((it) => offered.value.includes(it))) return "that link may do less, so sign out before you open it";
}
await signIn();
addEventListener("hashchange", async () => (await signIn()) && location.reload());

// Escapes all that is put into a path. Much of it comes from a gateway, which may be a thief's.
export const escaped = (parts, ...values) => String.raw({ raw: parts }, ...values.map(part));

function part(value) {
  return encodeURIComponent(/^\.*$/.test(value) ? "-" : value); // a browser resolves dots even if they are escaped
}

export const ask = async (...words) => (await request(...words)).json();

export const askStatus = (path) => ask(path, "GET", undefined, undefined, AbortSignal.timeout(FRESH_MS));

export async function order(path, method, body) {
  try {
    return await ask(path, method, body, undefined, AbortSignal.timeout(ORDER_WITHIN_MS));
  } catch (error) {
    throw error.status ? error : new Error("The server did not answer, so this may or may not have been done.");
  }
}

export async function request(path, method = "GET", body = undefined, token = localStorage.token, signal = undefined) {
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetch(`/v1/${path}`, { method, headers, body: body && JSON.stringify(body), signal });
  if (!response.ok) throw new Refused(response.status, (await response.json()).error);
  return response;
}

// Keeps a WebSocket open until the function that this returns is called. That has a `send` too.
export function follow(path, onMessage, expectsMessages = undefined) {
  const query = localStorage.token ? `?token=${encodeURIComponent(localStorage.token)}` : "";
  let close, retry;
  const connect = () => {
    close = openSocket(`/v1/${path}${query}`, onMessage, () => (retry = setTimeout(connect, RECONNECT_MS)), expectsMessages);
  };
  connect();
  const stop = () => {
    clearTimeout(retry);
    close();
  };
  return Object.assign(stop, { send: (message) => close.send(message) });
}

export function parseEvent(data) {
  if (typeof data === "string") return JSON.parse(data);
  const newline = new Uint8Array(data).indexOf(10);
  const frame = JSON.parse(new TextDecoder().decode(data.slice(0, newline)));
  frame.pcm = data.byteLength > newline + 1 ? new Int16Array(data.slice(newline + 1)) : new Int16Array(frame.samples);
  return frame;
}
