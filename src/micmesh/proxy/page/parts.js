// Small pieces that the staff's pages share.

// No amber and no red: those two mean trouble.
const COLOURS = ["#5cb8ff", "#56d39a", "#c792ff", "#ff8fc7", "#4fdde0", "#c3e05a", "#8f9dff", "#e8b9a0", "#a9e8d0", "#e06ae8"];
const NOTICE_MS = 4000;
const READING_MS = 60; // for each character

const seats = new Map();
let noticeTimer;

export const fromTemplate = (id) => document.getElementById(id).content.cloneNode(true);

export function element(tag, text = "", className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

// Text that is written again loses its selection, and a screen reader repeats it.
export function say(part, text) {
  if (part.textContent !== text) part.textContent = text;
}

// The server's messages begin in lower case, and have no full stop.
export const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;

// The part of a stream's id that stays the same when another gateway takes over.
export const planIdOf = (stream) => stream.split("-")[0];

// A small number for a stream, which it keeps for as long as it is in its room's plan.
function seatOf(status, stream) {
  if (!seats.has(status.room)) seats.set(status.room, []);
  const taken = seats.get(status.room);
  const planId = planIdOf(stream);
  if (!taken.includes(planId)) {
    const free = taken.findIndex((old) => !status.streams.some((entry) => planIdOf(entry.stream) === old));
    taken[free < 0 ? taken.length : free] = planId;
  }
  return taken.indexOf(planId);
}

export const colourOf = (status, stream) => COLOURS[seatOf(status, stream) % COLOURS.length];

export function showTroubles(chips, status) {
  const tone = status.reachable ? "" : "bad";
  const troubles = status.troubles.map((trouble) => element("span", trouble, tone));
  const latest = troubles.length ? troubles : [element("span", "all is well", "good")];
  const isSame = latest.length === chips.children.length && latest.every((chip, place) => chip.isEqualNode(chips.children[place]));
  if (!isSame) chips.replaceChildren(...latest);
}

// "open", "muted" or "closed" only if the room's gateway bears that out now. Otherwise "unknown".
export function stateOf(meeting, { reachable, nodes, alarms }) {
  if (!reachable) return "unknown";
  if (meeting?.state !== "open" && alarms.includes("mute_unconfirmed")) return "unknown";
  if (!meeting) return "closed";
  const isBorneOut = meeting.state === "open" ? nodes.some((node) => node.alive) : meeting.confirmed;
  return isBorneOut && meeting.nodes > 0 ? meeting.state : "unknown";
}

// A room whose mute or close is not confirmed is in trouble, though its gateway may have none to report.
export function withMeeting(status, meeting) {
  const isUnconfirmed = meeting && !status.troubles.length && stateOf(meeting, status) === "unknown";
  return isUnconfirmed ? { ...status, troubles: ["the nodes have not confirmed the last order"] } : status;
}

export function showFigures(list, figures) {
  const rows = Object.entries(figures).map(([name, value]) => {
    const row = element("div");
    row.append(element("dt", name), element("dd", value));
    return row;
  });
  list.replaceChildren(...rows);
}

export const measure = (value, unit, scale = 1, digits = 0) =>
  value === null ? "–" : `${(value * scale).toFixed(digits)} ${unit}`;

// Nodes that live on without their phones do not count while the room hears nothing.
export function nodesHeard({ nodes, alarms }) {
  const heard = alarms.includes("no_sound") ? [] : nodes.filter((node) => node.alive);
  return nodes.length ? `${heard.length} / ${nodes.length}` : "–";
}

export function notify(text) {
  const notice = Object.assign(document.getElementById("notice"), { textContent: text, hidden: false });
  clearTimeout(noticeTimer);
  noticeTimer = setTimeout(() => (notice.hidden = true), Math.max(NOTICE_MS, READING_MS * text.length));
}

// What fits on a node's dot: the number that ends its name, if that tells the nodes apart, or else the name's ends.
export function shortNames(nodes) {
  const numbers = nodes.map(({ name }) => name.match(/\d{1,3}$/)?.[0]);
  const isOwn = (number) => number && numbers.indexOf(number) === numbers.lastIndexOf(number);
  const shorten = (name, number) => (isOwn(number) ? number : number ? name[0] + number : name.slice(0, 3));
  return new Map(nodes.map(({ node, name }, index) => [node, shorten(name, numbers[index])]));
}

export const when = (at) => new Date(1000 * at).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });

const FIRST_NAMELESS_NUMBER = 10_001; // as in events.py

// A remark whose talker nobody has told or named.
export const isSomeone = ([number, { name }]) => !name && number >= FIRST_NAMELESS_NUMBER;

export const talkerName = (talker) => talker[1].name || (isSomeone(talker) ? "Someone" : `Talker ${talker[0]}`);

// For a list in which two may have one name.
export function numberedName([number, talker]) {
  if (number >= FIRST_NAMELESS_NUMBER) return `${talkerName([number, talker])} (remark ${number})`;
  return talker.name ? `${talker.name} (talker ${number})` : talkerName([number, talker]);
}

// It does not say whether the room is muted, since only the room's page knows if that is borne out.
export function meetingFacts({ room, opened_at, closed_at, expires_at, erasing, doubt }) {
  const length = closed_at ? `${Math.ceil((closed_at - opened_at) / 60)} min` : "not ended";
  const kept = expires_at && `kept until ${when(expires_at)}`;
  return [room, when(opened_at), length, kept, erasing && "an erasure is under way", doubt && "in doubt"].filter(Boolean).join(" · ");
}
