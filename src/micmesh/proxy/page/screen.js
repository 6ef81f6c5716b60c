// Captions that nobody attends to: /screen fills a display, and /overlay is two lines on a transparent ground, for OBS.
// Each has #room=ROOM&token=CODE, and keeps trying whatever happens.

import { fetchFromAny, watchProxy } from "./failover.js";
import { CaptionFeed, troubleOf } from "./feed.js";
import { openSocket } from "./socket.js";

const MOST_LINES = 30;
const RECONNECT_MS = 2000;
const QUIET_MS = 7000; // after which an overlay clears
const LOST = "The connection was lost. Trying again…";

const [title, state, words] = ["h1", "header p", "main div"].map((selector) => document.querySelector(selector));
const asked = new URLSearchParams(location.hash.slice(1));
const path = `/v1/rooms/${encodeURIComponent(asked.get("room"))}/captions?token=${encodeURIComponent(asked.get("token"))}`;
const feed = new CaptionFeed();
let quietTimer;
let refusal; // why the last try was refused, if it was
let cleared = new Set(); // the lines that an overlay has cleared

const keyOf = ([, start, text]) => `${start} ${text}`;

function draw(said) {
  const names = said.map(([stream, , , isAnybodys]) => (!isAnybodys && feed.names[stream]) || "Someone");
  words.replaceChildren(...said.map(([, , text], place) => {
    const [line, ground, who] = ["p", "span", "bdi"].map((tag) => document.createElement(tag));
    who.textContent = names[place];
    who.style.setProperty("--hue", feed.hueOf(names[place]));
    ground.append(...(names[place] === names[place - 1] ? [] : [who, ": "]), text);
    line.append(ground);
    return Object.assign(line, { dir: "auto" });
  }));
}

function clear() {
  document.body.classList.add("quiet");
  if (document.body.matches(".overlay")) cleared = new Set(feed.lines.map(keyOf));
}

function show(message) {
  refusal = undefined;
  if (message.reset && document.body.matches(".quiet")) clear();
  for (const [old, line] of message.revised) if (cleared.has(keyOf(old))) cleared.add(keyOf(line));
  const lines = feed.lines.filter((it) => !cleared.has(keyOf(it)));
  draw([...lines.slice(-MOST_LINES), ...[...feed.drafts].filter(([, text]) => text).map(([stream, text]) => [stream, 0, text])]);
  title.textContent = feed.meeting?.title ?? "Captions";
  state.textContent = troubleOf(feed.meeting) ?? "";
  const news = [...(message.reset ? [] : message.lines.filter(([, , text]) => text)), ...Object.values(message.drafts ?? {})];
  if (!news.length) return;
  document.body.classList.remove("quiet");
  clearTimeout(quietTimer);
  quietTimer = setTimeout(clear, QUIET_MS);
}

function connect() {
  openSocket(path, (data) => show(feed.apply(data)), async (hasMoved) => {
    if (hasMoved) return connect();
    if (!refusal) state.textContent = LOST;
    const answer = await fetchFromAny(path, { signal: AbortSignal.timeout(4 * RECONNECT_MS) }).catch(() => null);
    refusal = { 401: "This link does not work. It may have been revoked.", 409: "This meeting is private." }[answer?.status];
    if (refusal) title.textContent = "Captions";
    state.textContent = refusal ?? LOST;
    draw([]); // no erasure could reach them
    setTimeout(connect, RECONNECT_MS);
  });
}

document.body.classList.add(location.pathname.slice(1), "quiet");
addEventListener("hashchange", () => location.reload());
navigator.wakeLock?.request("screen").catch(() => null);
watchProxy();
connect();
