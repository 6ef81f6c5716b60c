// The operator's list of the phones in a room, and the QR code by which more join.

import { askStatus, escaped, order } from "./api.js";
import { askPerson, keyed, on, showList } from "./controls.js";
import { enter, keepRefreshing } from "./frame.js";
import { fromTemplate, notify, say } from "./parts.js";

const POLL_MS = 1000;
const STATES = { ready: "ready, and sending nothing", silent: "no sound comes", finding: "getting in step", in_step: "in step", left_out: "left out" };

const [chooser, link, list] = ["room", "link", "devices"].map((id) => document.getElementById(id));
const path = () => escaped`rooms/${chooser.value}/devices`;
const titleOf = ({ name, node }) => [node, name].filter(Boolean).join(": ");

async function remove(device) {
  const more = device.kind === "phone" ? " The link will change, since it knows this one." : "";
  if (!(await askPerson(`Remove ${titleOf(device)} from the room?${more}`, "Remove"))) return;
  await order(path() + escaped`/${device.id}`, "DELETE").finally(refresh);
  notify(`${titleOf(device)} is out.`);
}

function makeRow() {
  const row = fromTemplate("device").firstElementChild;
  on(row.querySelector("button"), () => remove(row.item));
  return row;
}

function showRow(row, device) {
  const { state, kind, reason, late_ms: late, id } = device, button = row.querySelector("button");
  row.classList.toggle("well", ["ready", "in_step"].includes(state));
  say(row.querySelector("b"), kind === "card" ? `${device.node}: the host’s own` : titleOf(device));
  say(row.querySelector(".state"), STATES[state] ?? state);
  say(row.querySelector("small"), [reason, late !== null && `${late} ms late`, id].filter(Boolean).join(" · "));
  button.hidden = kind === "card";
  button.ariaLabel = `Remove ${titleOf(device)}`;
}

function show({ link: { url, qr, notice }, most, devices }) {
  const address = link.querySelector("input");
  if (address.value !== url) [address.value, link.querySelector("img").src] = [url, qr];
  say(link.querySelector("h2"), notice ? "Phones cannot join" : "Scan this to lend your microphone");
  say(link.querySelector("p"), notice ?? "Whoever has the link can add sound to the room, but can hear nothing.");
  link.querySelector("img").hidden = Boolean(notice);
  link.hidden = list.hidden = false;
  say(list.querySelector("h2"), `${devices.filter((it) => it.node).length} of ${most} places are taken`);
  showList(list.querySelector("ul"), keyed(devices, (it) => it.id), makeRow, showRow);
}

const { bridged, rooms } = await enter();
chooser.append(...(bridged.length ? bridged : rooms.map((it) => it.room)).map((room) => new Option(room)));
const refresh = keepRefreshing(POLL_MS, () => askStatus(path()), show, () => (list.hidden = true));
chooser.onchange = refresh;
on(link.querySelector("form"), async () => {
  const question = "Let nobody else in by this link? Those who are in the room stay.";
  if (await askPerson(question, "Change")) await order(`${path()}/link`, "POST").finally(refresh);
});
