// A room's lasting links. Its address is /links#room=ROOM.

import { ask, escaped, order } from "./api.js";
import { askPerson, on } from "./controls.js";
import { enter, keepRefreshing } from "./frame.js";
import { fromTemplate, say } from "./parts.js";

const WATCH_MS = 4000;

const room = new URLSearchParams(location.hash.slice(1)).get("room");
const path = escaped`rooms/${room}/links`;
const cards = document.querySelectorAll("[data-kind]");

function show({ links = {} }) {
  for (const card of cards) {
    const [label, input, make, print, revoke] = card.querySelectorAll("label, input, button"), link = links[card.dataset.kind];
    [label.hidden, revoke.hidden, make.hidden, print.hidden] = [!link?.url, !link, Boolean(link), !link || link !== links.poster];
    const anothers = link && !link.url && `${link.made_by ?? "The owner"} has made this link. Ask them for it, or revoke it and make your own.`;
    say(card.querySelector("small"), anothers || "");
    if (input.value !== (link?.url ?? "")) input.value = link?.url ?? "";
  }
  document.querySelector("#poster").hidden = !links.poster;
  if (links.poster) document.querySelector("#poster img").src = links.poster.qr;
}

addEventListener("hashchange", () => location.reload());
await enter();
say(document.querySelector("h1"), `${room} / links`);
say(document.querySelector("#poster p"), `Scan this to read what is said in ${room}.`);
for (const card of cards) {
  card.append(fromTemplate("link"));
  const [input, make, printer, revoke] = card.querySelectorAll("input, button");
  const change = (method) => order(`${path}/${card.dataset.kind}`, method).finally(refresh);
  input.onfocus = () => input.select();
  on(make, () => change("PUT"));
  on(printer, () => print());
  on(revoke, async () => (await askPerson("Shut out everyone who has this link? A new one has another address.", "Revoke")) && change("DELETE"));
}
const refresh = keepRefreshing(WATCH_MS, () => ask(path), show);
