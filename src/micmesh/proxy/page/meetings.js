// The archivist's page: find a meeting, name or erase its talkers, export it or delete it.

import { ask, request } from "./api.js";
import { fromTemplate, notify } from "./parts.js";

const [search, empty, list] = ["input", ".empty", "ol"].map((selector) => document.querySelector(selector));
const when = (at) => new Date(1000 * at).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
const change = (...words) => ask(...words).catch((error) => notify(error.message)).then(refresh);

function facts({ room, state, opened_at, closed_at, expires_at, erasing }) {
  const length = closed_at ? `${Math.ceil((closed_at - opened_at) / 60)} min` : state;
  const kept = expires_at && `kept until ${when(expires_at)}`;
  return [room, when(opened_at), length, kept, erasing && "an erasure is under way"].filter(Boolean).join(" · ");
}

function talkerRow(path, number, { name, erased }) {
  const row = fromTemplate("talker").firstElementChild;
  const [input, fate, erase] = row.children;
  const called = name || `Talker ${number}`;
  Object.assign(input, { value: name ?? "", placeholder: called, ariaLabel: `Name of talker ${number}`, disabled: erased });
  input.onchange = () => change(`${path}/talkers/${number}`, "PATCH", { name: input.value });
  fate.textContent = erased ? "erased" : "";
  Object.assign(erase, { hidden: erased, ariaLabel: `Erase ${called}` });
  erase.onclick = () => confirm(`Erase ${called} for good?`) && change(`${path}/talkers/${number}`, "DELETE");
  return row;
}

async function download(path, meeting, button) {
  const label = button.textContent;
  Object.assign(button, { disabled: true, textContent: "Transcribing…" });
  try {
    const href = URL.createObjectURL(await (await request(`${path}/export`)).blob());
    Object.assign(document.createElement("a"), { href, download: `${meeting.room}-${meeting.id}.zip` }).click();
  } catch (error) {
    notify(error.message);
  }
  Object.assign(button, { disabled: false, textContent: label });
}

function card(meeting) {
  const item = fromTemplate("meeting").firstElementChild;
  const path = `rooms/${encodeURIComponent(meeting.room)}/meetings/${meeting.id}`;
  item.querySelector("h2").textContent = meeting.title;
  item.querySelector(".facts").textContent = facts(meeting);
  item.querySelector("ul").append(...Object.entries(meeting.talkers).map((entry) => talkerRow(path, ...entry)));
  item.querySelector("[data-do=delete]").hidden = meeting.state !== "closed";
  item.querySelector("[data-do=export]").onclick = ({ target }) => download(path, meeting, target);
  item.querySelector("[data-do=delete]").onclick = () => confirm(`Delete “${meeting.title}” for good?`) && change(path, "DELETE");
  return item;
}

async function refresh() {
  const words = search.value;
  try {
    const { meetings } = await ask(`meetings?q=${encodeURIComponent(words)}`);
    if (words !== search.value) return;
    list.replaceChildren(...meetings.map(card));
    Object.assign(empty, { hidden: meetings.length > 0, textContent: "No meeting was found." });
  } catch (error) {
    if (error.status === 401) location.replace("/");
    Object.assign(empty, { hidden: false, textContent: error.message });
  }
}

search.oninput = refresh;
refresh();
