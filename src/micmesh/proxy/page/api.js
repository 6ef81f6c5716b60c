// The proxy's API, as docs/reference/http-api.md describes it.

import { allProxies, fetchFromAny, watchProxy } from "./failover.js";
import { notify } from "./parts.js";
import { openSocket } from "./socket.js";

export const FRESH_MS = 4000; // a status that was asked for longer ago than this may be false by now
export const NO_ANSWER = "The server does not answer.";
const ANSWER_WITHIN_MS = 15000;
export const PATIENTLY = { withinMs: undefined }; // for what reads or erases a whole meeting
const RECONNECT_MS = 1000;

let ordersOver = 0;

watchProxy();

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
  await leadToCaptions(given);
  const objection = localStorage.token && (await objectionTo(given));
  if (objection) notify(`You stay signed in as before: ${objection}.`);
  else localStorage.token = given;
  return !objection;
}

// With a token that was typed, or a whole link that was pasted. Only one that the server takes is kept.
export async function signInWith(typed) {
  const token = typed.trim().replace(/^https?:.*[#&?]token=/, "");
  await leadToCaptions(token);
  await reachOf(token);
  localStorage.token = token;
}

// A token for a display signs nobody in. It never returns with one of those, since the page is left.
async function leadToCaptions(token) {
  let claims;
  try {
    claims = JSON.parse(atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/")));
  } catch {
    return; // it may be the venue's secret
  }
  if (claims?.role !== "captions") return;
  location.replace(`/captions#${new URLSearchParams({ room: claims.room, token })}`);
  await new Promise(() => {});
}

async function reachOf(token) {
  const { me, rooms } = await ask("rooms", { token });
  return me.roles.flatMap((role) => rooms.map(({ room }) => `${role} ${room}`));
}

async function objectionTo(token) {
  const [now, offered] = await Promise.allSettled([reachOf(localStorage.token), reachOf(token)]);
  if (now.reason instanceof Refused) return undefined;
  if (offered.reason) return offered.reason.message;
  if (!now.value?.every((it) => offered.value.includes(it))) return "that link may do less, so sign out before you open it";
}

// Escapes all that is put into a path. Much of it comes from a gateway, which may be a thief's.
export const escaped = (parts, ...values) => String.raw({ raw: parts }, ...values.map(part));

function part(value) {
  return encodeURIComponent(/^\.*$/.test(value) ? "-" : value); // a browser resolves dots even if they are escaped
}

// An error has a `status` only if the server has answered.
export async function request(path, { method = "GET", body, token = localStorage.token, withinMs, key } = {}) {
  if (/[^ -~]/.test(token ?? "")) throw new Refused(401, "no token has such characters; it may have been cut short when it was copied");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const signal = withinMs && AbortSignal.timeout(withinMs);
  const response = await fetchFromAny(`/v1/${path}`, { method, headers, body: body && JSON.stringify(body), signal, key }).catch(noAnswer);
  if (!response.ok) throw new Refused(response.status, (await response.json().catch(noAnswer)).error);
  return response;
}

function noAnswer() {
  throw new Error(NO_ANSWER);
}

const askOnce = async (path, options) => (await request(path, { withinMs: ANSWER_WITHIN_MS, ...options })).json().catch(noAnswer);

// The answer is from after this page's last order, so it cannot bring back the state or the name that went with that.
export async function ask(path, options) {
  for (;;) {
    const [before, answer] = [ordersOver, await askOnce(path, options)];
    if (before === ordersOver) return answer;
  }
}

export const askStatus = (path) => ask(path, { withinMs: FRESH_MS });

export async function order(path, method, body, options) {
  try {
    return await askOnce(path, { method, body, ...options });
  } catch (error) {
    throw error.status ? error : new Error("The server did not answer, so this may or may not have been done.");
  } finally {
    ordersOver++;
  }
}

const withToken = (path) => `/v1/${path}${localStorage.token ? `?token=${encodeURIComponent(localStorage.token)}` : ""}`;

// Keeps a WebSocket open until the function that this returns is called. That has a `send` too.
export function follow(path, onMessage, expectsMessages = undefined) {
  let close, retry;
  const connect = () => {
    close = openSocket(withToken(path), onMessage, (hasMoved) => (retry = setTimeout(connect, hasMoved ? 0 : RECONNECT_MS)), expectsMessages);
  };
  connect();
  const stop = () => {
    clearTimeout(retry);
    close();
  };
  return Object.assign(stop, { send: (message) => close.send(message) });
}

// A room's frames, from two proxies at once if the venue has them. It takes the first copy of each, as client/merge.py does.
export function followFrames(path, onFrame, expectsFrames) {
  const [free, nextSeqs, never] = [[...allProxies], new Map(), new AbortController().signal];
  const take = (data) => {
    if (typeof data === "string") return;
    const frame = parseFrame(data);
    if (frame.seq < (nextSeqs.get(frame.stream) ?? 0)) return;
    nextSeqs.set(frame.stream, frame.seq + 1);
    onFrame(frame);
  };
  const keepOpen = () => {
    let close, retry;
    const connect = () => {
      const origin = free.shift();
      const onLost = () => (free.push(origin), (retry = setTimeout(connect, RECONNECT_MS)));
      close = openSocket(withToken(path), take, onLost, expectsFrames, { origin, left: never });
    };
    connect();
    return () => (clearTimeout(retry), close());
  };
  const stops = allProxies.slice(0, 3).map(keepOpen); // the page's own address may be another name for one of the two
  return () => stops.forEach((stop) => stop());
}

function parseFrame(data) {
  const newline = new Uint8Array(data).indexOf(10);
  const frame = JSON.parse(new TextDecoder().decode(data.slice(0, newline)));
  frame.pcm = data.byteLength > newline + 1 ? new Int16Array(data.slice(newline + 1)) : new Int16Array(frame.samples);
  return frame;
}

await signIn();
addEventListener("hashchange", async () => (await signIn()) && location.reload());
