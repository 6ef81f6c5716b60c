// The technician's list of one room's nodes: approve, find, move and revoke them.

import { askStatus, escaped, order } from "./api.js";
import { enter } from "./frame.js";
import { fromTemplate, notify } from "./parts.js";

const POLL_MS = 2000;
const MENU_OPEN_MS = 10000;

const [chooser, problem, taken, waiting, members] = ["room", "problem", "taken", "waiting", "members"].map((id) => document.getElementById(id));
const pathOf = (room, ...rest) => ["rooms", room, "fleet", ...rest].map((part) => escaped`${part}`).join("/");
let rooms = [], shown, shownAt;

async function act(done, action) {
  try {
    await action();
    notify(done);
  } catch (error) {
    notify(error.message);
  }
  shown = undefined;
  refresh();
}

const approve = (room, nodes) => order(pathOf(room), "POST", { nodes: nodes.map(({ public_key, name }) => ({ public_key, name })) });

const mayHear = ({ name, fingerprint }, room) => confirm(`Let ${name} hear ${room}? Check that the node itself shows ${fingerprint}.`);

// The new room lists it first, so that a failure between the two steps leaves it working where it was.
async function move(node, from, to) {
  const { public_key } = await approve(to, [node]);
  await order(pathOf(from, node.fingerprint), "DELETE", { to: public_key });
}

// Anyone can wait, under any name. Only a fingerprint that was copied from the node itself shows whose it is.
function approveListed(fleet, form) {
  const listed = new Set(form.fingerprints.value.toLowerCase().match(/\b[0-9a-f]{16}\b/g));
  const known = fleet.waiting.filter((node) => listed.has(node.fingerprint) && !node.revoked);
  if (!known.length) return notify("No new node that waits has one of these fingerprints.");
  act(`${known.length} of the ${listed.size} listed are now in ${fleet.room}.`, () => approve(fleet.room, known));
}

function row({ room, enrols }, node) {
  const item = fromTemplate("node").firstElementChild;
  const [identify, admit, mover, revoke] = item.querySelectorAll("[data-do]");
  const { name, fingerprint, battery_percent: battery } = node, isMember = node.node !== null;
  const facts = [isMember && `node ${node.node}`, battery !== null && `battery ${battery}%`, node.version && `version ${node.version}`, fingerprint];
  item.classList.toggle("silent", !node.alive);
  item.querySelector("b").textContent = name;
  item.querySelector(".state").textContent = !node.alive ? "not heard" : node.revoked ? "revoked" : node.battery_low ? "low battery" : "";
  item.querySelector("small").textContent = facts.filter(Boolean).join(" · ");
  item.querySelector(".actions").hidden = !enrols;
  admit.hidden = isMember;
  revoke.hidden = !isMember;
  mover.hidden = !isMember || rooms.length < 2;
  mover.append(...rooms.filter((other) => other !== room).map((other) => new Option(other)));
  mover.ariaLabel = `Move ${name} to another room`;
  for (const button of [identify, admit, revoke]) button.ariaLabel = `${button.textContent} ${name}`;
  identify.onclick = () => act(`${name} was asked to blink or beep.`, () => order(pathOf(room, fingerprint, "identify"), "POST"));
  admit.onclick = () => mayHear(node, room) && act(`${name} is in ${room}.`, () => approve(room, [node]));
  mover.onchange = () => {
    const to = mover.value;
    mover.value = "";
    // Only its old room can hand it over, and the new one may be on another network.
    if (!node.alive) notify(`${name} is not heard, so it would not learn of the move. Switch it on in ${room} first.`);
    else if (mayHear(node, to)) act(`${name} is in ${to}.`, () => move(node, room, to));
  };
  revoke.onclick = () =>
    confirm(`Shut ${name} out of ${room}?`) &&
    act(`${name} is out, and the room has a new key.`, () => order(pathOf(room, fingerprint), "DELETE"));
  return item;
}

function show(fleet) {
  const heard = fleet.members.filter((node) => node.alive).length;
  const inTroubleFirst = fleet.members.toSorted((a, b) => a.alive - b.alive || b.battery_low - a.battery_low);
  taken.hidden = !fleet.taken.length;
  taken.textContent = `A gateway that is not this venue's has taken ${fleet.taken.map((node) => node.name).join(", ")}, and may be
    listening. Switch each off, delete its key and roster, and start it with --trust ${fleet.fingerprint}.`;
  waiting.hidden = !fleet.waiting.length;
  waiting.querySelector("ul").replaceChildren(...fleet.waiting.map((node) => row(fleet, node)));
  waiting.querySelector("form").onsubmit = (event) => {
    event.preventDefault();
    approveListed(fleet, event.target);
  };
  members.hidden = false;
  members.querySelector("h2").textContent = `In ${fleet.room}: ${heard} of ${fleet.members.length} heard`;
  members.querySelector("p").textContent = fleet.enrols
    ? `A node that is switched on appears above within seconds, and waits to be approved. This gateway is ${fleet.fingerprint}.`
    : "This is a lab room, whose nodes are set by its scenario.";
  members.querySelector("ul").replaceChildren(...inTroubleFirst.map((node) => row(fleet, node)));
}

async function refresh() {
  try {
    if (!rooms.length) {
      rooms = (await enter()).rooms.map((status) => status.room).sort();
      const wanted = decodeURIComponent(location.hash.slice(1));
      chooser.replaceChildren(...rooms.map((room) => new Option(room, room, false, room === wanted)));
    }
    const fleet = await askStatus(pathOf(chooser.value));
    if (fleet.room !== chooser.value) return;
    if (shown === JSON.stringify(fleet)) return void (shownAt = Date.now());
    // A list that changed under an open menu would close it.
    if (shown && document.activeElement.dataset.do === "move" && Date.now() - shownAt < MENU_OPEN_MS) return;
    [shown, shownAt] = [JSON.stringify(fleet), Date.now()];
    problem.hidden = true;
    show(fleet);
  } catch (error) {
    if (error.status === 401) location.replace("/");
    shown = undefined;
    waiting.hidden = members.hidden = true;
    Object.assign(problem, { hidden: false, textContent: error.status ? error.message : "The server does not answer." });
  }
}

chooser.onchange = () => {
  location.hash = encodeURIComponent(chooser.value);
  refresh();
};
setInterval(refresh, POLL_MS);
refresh();
