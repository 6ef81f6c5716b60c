// Chooses the view from the address, and gives it the venue's status once a second.

import { ask } from "./api.js";
import { showFor } from "./frame.js";
import { fromTemplate, notify } from "./parts.js";
import { RoomView } from "./room.js";
import { VenueView } from "./venue.js";

const POLL_MS = 1000;

const main = document.querySelector("main");
let venue, view;

function route() {
  view?.close();
  main.replaceChildren();
  const [, kind, name] = location.hash.split("/").map(decodeURIComponent);
  const only = !kind && venue.rooms.length === 1 ? venue.rooms[0].room : undefined;
  const room = venue.rooms.find((status) => status.room === (name ?? only))?.room;
  if (name && !room) notify(`There is no room called ${name}.`);
  document.getElementById("title").textContent = room ?? "venue";
  document.title = `${room ?? "venue"} · micmesh`;
  main.className = room ? "room" : "venue";
  view = room ? new RoomView(main, room) : new VenueView(main);
  view.update(venue);
}

function askForToken(why) {
  if (localStorage.token) notify(why);
  view?.close();
  main.className = "";
  main.replaceChildren(fromTemplate("login"));
  main.querySelector("form").onsubmit = (event) => {
    event.preventDefault();
    localStorage.token = event.target.token.value;
    location.reload();
  };
}

async function poll() {
  try {
    venue = await ask("rooms");
  } catch (error) {
    if ([401, 403, 429].includes(error.status)) return askForToken(error.message);
    notify(error.status ? error.message : "The server does not answer. Trying again.");
    return setTimeout(poll, POLL_MS);
  }
  setTimeout(poll, POLL_MS);
  showFor(venue.me);
  document.getElementById("one-machine").hidden = !venue.one_machine;
  view ? view.update(venue) : route();
}

addEventListener("hashchange", () => venue && route());
poll();
