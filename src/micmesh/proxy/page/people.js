// The owner's page: make a link that signs someone in, or revoke one.

import { ask } from "./api.js";
import { enter } from "./frame.js";
import { element, fromTemplate, notify, when } from "./parts.js";

const [form, made, list] = ["form", "#made", "ul"].map((selector) => document.querySelector(selector));
const complain = (error) => notify(error.message);

function row({ sub: who, role, room, exp: expiresAt, jti: id, via: [makerId] = [] }, _, tokens) {
  const item = fromTemplate("person").firstElementChild;
  const maker = makerId && `let in by ${tokens.find(({ jti }) => jti === makerId)?.sub ?? `token ${makerId}`}`;
  const facts = [role, room === "*" ? "every room" : room, `until ${when(expiresAt)}`, maker];
  const others = tokens.filter(({ via }) => via?.includes(id)).map(({ sub }) => sub);
  const question = `Shut ${who} out?${others.length ? ` Those whom they let in go too: ${others.join(", ")}.` : ""}`;
  item.querySelector("b").textContent = who;
  item.querySelector("span").textContent = facts.filter(Boolean).join(" · ");
  item.querySelector("button").ariaLabel = `Revoke ${who}`;
  item.querySelector("button").onclick = () => confirm(question) && ask(`tokens/${id}`, "DELETE").then(show, complain);
  return item;
}

function show({ tokens }) {
  list.replaceChildren(...(tokens.length ? tokens.map(row) : [element("li", "Nobody yet.", "facts")]));
  made.hidden = !tokens.some(({ jti }) => jti === made.dataset.id);
}

async function letIn() {
  const wish = Object.fromEntries(new FormData(form));
  const { id, url, token, qr } = await ask("tokens", "POST", { ...wish, days: Number(wish.days) });
  made.dataset.id = id;
  made.querySelector("h2").textContent = `The link for ${wish.who}`;
  made.querySelector("img").src = qr;
  made.querySelector("[name=url]").value = url;
  made.querySelector("[name=token]").value = token;
  show(await ask("tokens"));
  made.scrollIntoView({ block: "nearest" });
}

form.onsubmit = (event) => {
  event.preventDefault();
  letIn().catch(complain);
};
for (const input of made.querySelectorAll("input")) input.onfocus = () => input.select();
enter()
  .then(({ rooms }) => form.elements.room.append(...rooms.map(({ room }) => new Option(room))))
  .then(() => ask("tokens"))
  .then(show, complain);
