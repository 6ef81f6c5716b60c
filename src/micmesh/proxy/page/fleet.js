// The technician's list of one room's nodes: approve, find, mark as off, move and revoke them.

import { askStatus, escaped, order } from "./api.js";
import { askPerson, askToChoose, hideUnlessInUse, keyed, on, showList } from "./controls.js";
import { enter, keepRefreshing } from "./frame.js";
import { markAsOff } from "./off.js";
import { fromTemplate, notify, say } from "./parts.js";

const POLL_MS = 2000;

const [chooser, waiting, members] = ["room", "waiting", "members"].map((id) => document.getElementById(id));
const pathOf = (room, ...rest) => ["rooms", room, "fleet", ...rest].map((part) => escaped`${part}`).join("/");
const rooms = (await enter()).rooms.map((status) => status.room).sort();
let fleet;

const approve = (room, nodes) => order(pathOf(room), "POST", { nodes: nodes.map(({ public_key, name }) => ({ public_key, name })) });

const mayHear = ({ name, fingerprint }, room) => `Let ${name} hear ${room}? Check that the node itself shows ${fingerprint}.`;

// Each takes a node and its room, and gives what was done, if anything.
const ACTIONS = {
  async identify({ name, fingerprint }, room) {
    await order(pathOf(room, fingerprint, "identify"), "POST");
    return `${name} was asked to blink or beep.`;
  },
  async approve(node, room) {
    if (!(await askPerson(mayHear(node, room), "Approve"))) return;
    await approve(room, [node]);
    return `${node.name} is in ${room}.`;
  },
  async off(node, room) {
    if (!node.off) return markAsOff(room, node);
    await order(pathOf(room, node.fingerprint, "off"), "DELETE");
    return `${node.name} counts again.`;
  },
  async move(node, from) {
    // Only its old room can hand it over, and the new one may be on another network.
    if (!node.alive) return `${node.name} is not heard, so it would not learn of the move. Switch it on in ${from} first.`;
    const others = rooms.filter((room) => room !== from).map((room) => new Option(room));
    const to = await askToChoose(mayHear(node, "another room"), "Move", "Its new room", others);
    if (!to) return;
    // The new room lists it first, so that a failure between the two steps leaves it working where it was.
    const { public_key } = await approve(to, [node]);
    await order(pathOf(from, node.fingerprint), "DELETE", { to: public_key });
    return `${node.name} is in ${to}.`;
  },
  async revoke({ name, fingerprint }, room) {
    if (!(await askPerson(`Shut ${name} out of ${room}?`, "Revoke"))) return;
    await order(pathOf(room, fingerprint), "DELETE");
    return `${name} is out, and the room has a new key.`;
  },
};

// Anyone can wait, under any name. Only a fingerprint that was copied from the node itself shows whose it is.
async function approveListed() {
  const form = waiting.querySelector("form"), { room } = fleet;
  const listed = new Set(form.fingerprints.value.toLowerCase().match(/\b[0-9a-f]{16}\b/g));
  const known = fleet.waiting.filter((node) => listed.has(node.fingerprint) && !node.revoked);
  if (!known.length) return "No new node that waits has one of these fingerprints.";
  await approve(room, known);
  if (known.length === listed.size) form.reset(), chooser.focus();
  return `${known.length} of the ${listed.size} listed are now in ${room}.`;
}

async function tell(action) {
  const done = await action.finally(refresh);
  if (done) notify(done);
}

function makeRow() {
  const row = fromTemplate("node").firstElementChild, { room } = fleet;
  for (const button of row.querySelectorAll("[data-do]")) on(button, () => tell(ACTIONS[button.dataset.do](row.item, room)));
  return row;
}

function showRow(row, node) {
  const [identify, admit, off, mover, revoke] = row.querySelectorAll("[data-do]");
  const { name, fingerprint, battery_percent: battery } = node, isMember = node.node !== null;
  const facts = [isMember && `node ${node.node}`, battery !== null && `battery ${battery}%`, node.version && `version ${node.version}`, fingerprint];
  const states = { "marked as off": node.off, "not heard": !node.alive, revoked: node.revoked, "low battery": node.battery_low };
  row.classList.toggle("silent", !node.alive && !node.off);
  say(row.querySelector("b"), name);
  say(row.querySelector(".state"), Object.keys(states).find((state) => states[state]) ?? "");
  say(row.querySelector("small"), facts.filter(Boolean).join(" · "));
  say(off, node.off ? "Unmark" : "Mark as off");
  identify.hidden = !fleet.enrols;
  admit.hidden = isMember;
  off.hidden = node.alive;
  revoke.hidden = !isMember || !fleet.enrols;
  mover.hidden = revoke.hidden || rooms.length < 2;
  for (const button of [identify, admit, off, mover, revoke]) button.ariaLabel = `${button.textContent} ${name}`;
}

const showNodes = (card, nodes) =>
  showList(card.querySelector("ul"), keyed(nodes, (node) => `${fleet.room} ${node.fingerprint}`), makeRow, showRow);

function show(latest) {
  fleet = latest;
  const heard = fleet.members.filter((node) => node.alive).length;
  say(document.querySelector("#trust code"), `--trust ${fleet.fingerprint}`);
  document.querySelector("#trust").hidden = false;
  hideUnlessInUse(waiting, !fleet.waiting.length);
  showNodes(waiting, fleet.waiting);
  members.hidden = false;
  say(members.querySelector("h2"), `In ${fleet.room}: ${heard} of ${fleet.members.length} heard`);
  say(members.querySelector("p"), fleet.enrols
    ? `A node that is switched on appears above within seconds, and waits to be approved. This gateway is ${fleet.fingerprint}.`
    : "This is a lab room, whose nodes are set by its scenario.");
  showNodes(members, fleet.members.toSorted((a, b) => a.alive - b.alive || b.battery_low - a.battery_low));
}

function forget() {
  hideUnlessInUse(waiting, true);
  waiting.querySelector("ul").replaceChildren();
  members.hidden = true;
}

// The room is the one that was asked, whatever its gateway says.
const askFleet = async (room) => ({ ...(await askStatus(pathOf(room))), room });

const wanted = decodeURIComponent(location.hash.slice(1));
chooser.append(...rooms.map((room) => new Option(room, room, false, room === wanted)));
const refresh = keepRefreshing(POLL_MS, () => askFleet(chooser.value), show, forget);
on(waiting.querySelector("form"), () => tell(approveListed()));
chooser.onchange = () => {
  location.hash = encodeURIComponent(chooser.value);
  forget();
  refresh();
};
