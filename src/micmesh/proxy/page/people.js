// The owner's page: make a link that signs someone in, or revoke one.

import { ask, askStatus, escaped, order } from "./api.js";
import { askPerson, keyed, on, showList } from "./controls.js";
import { enter, keepRefreshing } from "./frame.js";
import { fromTemplate, say, when } from "./parts.js";

const POLL_MS = 4000;

const [form, made, list, nobody] = ["main form", "#made", "ul", "#nobody"].map((selector) => document.querySelector(selector));
const { me, rooms } = await enter();
let tokens = [];

async function revoke({ sub: who, jti: id }) {
  const others = tokens.filter(({ via }) => via?.includes(id)).map(({ sub }) => sub);
  const { links } = await ask(escaped`tokens?via=${id}`);
  const recoded = links.filter(({ kind }) => kind === "code").map(({ room }) => room);
  const ending = links.filter(({ kind }) => kind !== "code").map(({ room, kind, who }) => (who ? `${who}’s to a meeting in ${room}` : `the ${kind}’s in ${room}`));
  const isOwn = me.tokens.includes(id);
  const sentences = [
    `Shut ${who} out?`,
    others.length && `Those whom they let in go too: ${others.join(", ")}.`,
    ending.length && `The links that they made end too: ${ending.join(", ")}.`,
    recoded.length && `They have seen the captions’ code in ${recoded.join(", ")}, so it is replaced: show attendees the new one.`,
    isOwn && "You are signed in by this link, so you will be shut out yourself.",
    isOwn && "No page can undo that: a new link for the owner comes only from “micmesh token”, or from restarting “micmesh host”.",
  ];
  if (!(await askPerson(sentences.filter(Boolean).join(" "), isOwn ? "Shut myself out" : "Revoke"))) return;
  show(await order(escaped`tokens/${id}`, "DELETE"));
}

function makeRow() {
  const row = fromTemplate("person").firstElementChild;
  on(row.querySelector("button"), () => revoke(row.item));
  return row;
}

function showRow(row, { sub: who, role, room, exp: expiresAt, jti: id, via: [makerId] = [] }) {
  const maker = makerId && `let in by ${tokens.find(({ jti }) => jti === makerId)?.sub ?? `token ${makerId}`}`;
  const facts = [id === me.tokens[0] && "you", role, room === "*" ? "every room" : room, `until ${when(expiresAt)}`, maker];
  say(row.querySelector("b"), who);
  say(row.querySelector("span"), facts.filter(Boolean).join(" · "));
  row.querySelector("button").ariaLabel = `Revoke ${who}`;
}

function show(answer) {
  tokens = answer.tokens;
  showList(list, keyed(tokens, ({ jti }) => jti), makeRow, showRow);
  nobody.hidden = tokens.length > 0;
  if (!tokens.some(({ jti }) => jti === made.dataset.id)) made.hidden = true;
}

async function letIn() {
  const wish = Object.fromEntries(new FormData(form));
  const { id, url, token, qr } = await order("tokens", "POST", { ...wish, days: Number(wish.days) });
  form.elements.who.value = ""; // so that Enter, pressed twice, makes one link
  [made.dataset.id, made.hidden] = [id, false];
  made.querySelector("h2").textContent = `The link for ${wish.who}`;
  made.querySelector("img").src = qr;
  made.querySelector("[name=url]").value = url;
  made.querySelector("[name=token]").value = token;
  made.scrollIntoView({ block: "nearest" });
  await refresh();
}

// A display shows one room, and only an owner of every room can let others in.
function limitRooms() {
  const { role, room } = form.elements;
  for (const it of room.options) it.disabled = role.value === (it.index ? "owner" : "captions");
  if (room.selectedOptions[0].disabled) room.selectedIndex = 1;
  role.querySelector("[value=owner]").disabled = room.selectedIndex > 0;
}

form.elements.room.append(...rooms.map(({ room }) => room).sort().map((room) => new Option(room)));
form.elements.role.onchange = form.elements.room.onchange = limitRooms;
limitRooms();
for (const input of made.querySelectorAll("input")) input.onfocus = () => input.select();
const refresh = keepRefreshing(POLL_MS, () => askStatus("tokens"), show);
on(form, letIn);
form.querySelector("button").disabled = false;
