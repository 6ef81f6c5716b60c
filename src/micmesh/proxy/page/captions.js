// The attendee's page. Its address is /captions#room=ROOM&token=TOKEN.

import { CaptionFeed } from "./feed.js";

const SIZES_REM = [1.25, 1.75, 2.25, 3, 4];
const MOST_LINES = 1000;
const RECONNECT_MS = 1000;

const [main, lines, drafts, state, latest] = ["main", "#lines", "#drafts", "#state", "#latest"].map((selector) =>
  document.querySelector(selector),
);
const asked = new URLSearchParams(location.hash.slice(1));
const path = `/v1/rooms/${encodeURIComponent(asked.get("room"))}/captions`;
const query = asked.has("token") ? `?token=${encodeURIComponent(asked.get("token"))}` : "";
const feed = new CaptionFeed();
let isFollowing = true;
let scrolledTo = 0;

function paragraph(stream, text, start) {
  const line = Object.assign(document.createElement("p"), { stream });
  const [who, when] = [document.createElement("b"), document.createElement("time")];
  if (start) when.textContent = new Date(1000 * start).toLocaleTimeString([], { timeStyle: "short" });
  who.append(document.createElement("span"), " ", when);
  line.append(who, text);
  return line;
}

// A name is shown only where the talker changes.
function label(line, before) {
  const [name, who] = [feed.names[line.stream] ?? "Someone", line.firstChild];
  if (who.firstChild.textContent !== name) who.firstChild.textContent = name;
  who.style.setProperty("--hue", 210 + 137 * [...new Set(Object.values(feed.names))].indexOf(name));
  who.hidden = before?.firstChild.firstChild.textContent === name;
  return line;
}

function describe(meeting) {
  if (!meeting) return "No meeting is open in this room.";
  if (meeting.state === "muted") return "The room is muted.";
  if (meeting.recogniser_failed) return "Captions have stopped. Please tell a technician.";
  return lines.firstChild || feed.drafts.size ? "" : "Captions will appear when someone speaks.";
}

function show(message) {
  if (message.reset) lines.replaceChildren();
  for (const [stream, start, text] of message.lines) {
    if (text) lines.append(label(paragraph(stream, text, start), lines.lastChild));
  }
  while (isFollowing && lines.childElementCount > MOST_LINES) lines.firstChild.remove();
  if (message.names) for (const line of lines.children) label(line, line.previousSibling);
  drafts.replaceChildren();
  for (const [stream, text] of feed.drafts) {
    if (text) drafts.append(label(paragraph(stream, text), drafts.lastChild ?? lines.lastChild));
  }
  document.title = document.querySelector("h1").textContent = feed.meeting?.title ?? "Captions";
  say(describe(feed.meeting));
}

function say(text) {
  if (state.textContent !== text) state.textContent = text; // or a screen reader would repeat it
  if (isFollowing) main.scrollTop = main.scrollHeight;
}

function connect() {
  const socket = new WebSocket(`${location.origin.replace("http", "ws")}${path}${query}`);
  socket.onmessage = ({ data }) => show(feed.apply(data));
  socket.onclose = async () => {
    // A browser hides why a WebSocket was refused, which a plain request brings.
    const answer = await fetch(path + query).catch(() => null);
    if ([401, 403, 404].includes(answer?.status)) {
      const { error } = await answer.json();
      return say(`${error[0].toUpperCase()}${error.slice(1)}.`);
    }
    say("The connection was lost. Trying again…");
    setTimeout(connect, RECONNECT_MS * (1 + 4 * Math.random())); // a whole hall must not come back at once
  };
}

function resize(step) {
  const size = Math.max(0, Math.min(SIZES_REM.length - 1, Number(localStorage.captionSize ?? 1) + step));
  localStorage.captionSize = size;
  main.style.setProperty("--size", `${SIZES_REM[size]}rem`);
  document.getElementById("smaller").ariaDisabled = size === 0;
  document.getElementById("larger").ariaDisabled = size === SIZES_REM.length - 1;
  if (isFollowing) main.scrollTop = main.scrollHeight;
}

main.onscroll = () => {
  const isAtEnd = main.scrollHeight - main.scrollTop - main.clientHeight < 40;
  isFollowing = isAtEnd || (isFollowing && main.scrollTop >= scrolledTo);
  scrolledTo = main.scrollTop;
  latest.hidden = isFollowing;
};
latest.onclick = () => (main.scrollTop = main.scrollHeight);
document.getElementById("smaller").onclick = () => resize(-1);
document.getElementById("larger").onclick = () => resize(1);
addEventListener("hashchange", () => location.reload());
resize(0);
if (asked.has("room")) connect();
else say("Scan the room's QR code to read its captions.");
