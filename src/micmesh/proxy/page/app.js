// Chooses the view from the address, and gives it the venue's status once a second.

import { FRESH_MS, NO_ANSWER, askStatus, signInWith } from "./api.js";
import { on } from "./controls.js";
import { showFor } from "./frame.js";
import { fromTemplate, notify, say, sentence, showTroubles } from "./parts.js";
import { RoomView } from "./room.js";
import { VenueView } from "./venue.js";

const POLL_MS = 1000;
const TRYING_AGAIN = `${NO_ANSWER} Trying again.`;

const main = document.querySelector("main");
const troubles = document.getElementById("troubles");
let venue, view, routed, askedAt; // `venue` is undefined while its status is not known

function route() {
  routed = location.hash;
  view?.close();
  main.replaceChildren();
  const [, kind, name] = location.hash.split("/").map((part) => new URLSearchParams(`=${part.replace(/[+&]/g, encodeURIComponent)}`).get(""));
  const only = !kind && venue.rooms.length === 1 ? venue.rooms[0].room : undefined;
  const room = venue.rooms.find((status) => status.room === (name ?? only))?.room;
  if (name && !room) notify(`There is no room called ${name}.`);
  document.getElementById("title").textContent = room ?? "venue";
  document.title = `${room ?? "venue"} · micmesh`;
  main.className = room ? "room" : "venue";
  view = room ? new RoomView(main, room) : new VenueView(main);
  view.update(venue);
}

// What was last known may be false by now, above all "Muted", so it leaves the screen.
function forget(why) {
  venue = undefined;
  main.classList.add("unknown");
  view?.forget();
  showTroubles(troubles, { reachable: false, troubles: [why] });
}

const isStale = (since) => Math.abs(Date.now() - since) > FRESH_MS;

function askForToken(why) {
  venue = undefined;
  troubles.replaceChildren();
  delete document.body.dataset.roles;
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  view?.close();
  main.className = "";
  main.replaceChildren(fromTemplate("login"));
  const [form, refusal] = main.querySelectorAll("form, [role=alert]");
  if (localStorage.token) say(refusal, sentence(why));
  on(form, () =>
    signInWith(form.token.value).then(
      () => location.reload(),
      (error) => say(refusal, error.status ? sentence(error.message) : error.message),
    ),
  );
}

async function poll() {
  const began = Date.now();
  try {
    const answer = await askStatus("rooms");
    if (isStale(began)) throw new Error(NO_ANSWER);
    [venue, askedAt] = [answer, began];
  } catch (error) {
    if ([401, 403].includes(error.status)) return askForToken(error.message);
    forget(error.status ? error.message : TRYING_AGAIN);
    return setTimeout(poll, POLL_MS);
  }
  setTimeout(poll, POLL_MS);
  showFor(venue);
  document.getElementById("one-machine").hidden = !venue.one_machine;
  main.classList.remove("unknown");
  routed === location.hash ? view.update(venue) : route();
}

addEventListener("hashchange", () => venue && route());
// No timer runs while a laptop sleeps or a tab is frozen, so the status's age is checked by the date.
setInterval(() => venue && isStale(askedAt) && forget(TRYING_AGAIN), POLL_MS / 4);
poll();
