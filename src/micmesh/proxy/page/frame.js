// What every page for the staff has: the brand, the links between the pages, and who is signed in.

import { askStatus } from "./api.js";
import { say, sentence } from "./parts.js";

const WATCH_MS = 2000;

const header = document.querySelector("header");
header.insertAdjacentHTML(
  "afterbegin",
  `<a class="brand" href="/#/venue"><svg viewBox="0 0 24 24" aria-hidden="true">
    <path d="M5 17 12 5l7 12z"/><circle cx="5" cy="17" r="3"/><circle cx="12" cy="5" r="3"/><circle cx="19" cy="17" r="3"/>
  </svg>micmesh</a>`,
);
header.insertAdjacentHTML(
  "beforeend",
  `<nav><a href="/" data-needs="audio archive operate">Rooms</a><a href="/fleet" data-needs="operate">Nodes</a>
    <a href="/phones" data-needs="operate" hidden>Phones</a>
    <a href="/meetings" data-needs="archive operate">Meetings</a><a href="/people" data-needs="owner">People</a>
    <button hidden>Sign out</button></nav>`,
);
header.insertAdjacentHTML("afterend", `<p id="problem" class="card warning" role="alert" hidden></p>`);
header.querySelector("nav button").hidden = !localStorage.token; // even one that the server refuses
header.querySelector("nav button").onclick = () => {
  delete localStorage.token;
  location.assign("/");
};

// An element with `data-needs` is shown only to someone who has one of those roles.
export function showFor({ me: { who, roles }, bridged }) {
  header.querySelector("[href='/phones']").hidden = !bridged?.length;
  document.body.dataset.roles = roles.join(" ");
  header.querySelector("nav button").title = who ?? "";
}

const problems = new Map(); // by the function that keeps asking

function showProblem(source, error) {
  error ? problems.set(source, error.status ? sentence(error.message) : `${error.message} Trying again.`) : problems.delete(source);
  say(document.getElementById("problem"), [...problems.values()].at(-1) ?? "");
  document.getElementById("problem").hidden = !problems.size;
}

// Calls `show` with each answer to `ask`, every `everyMs` (or as that function says), and `forget` with each error.
// Returns a function that asks at once. An answer that this has overtaken is dropped, which `show` can ask about.
// Whoever is not signed in, or no longer, is sent to the first page.
export function keepRefreshing(everyMs, ask, show, forget = () => {}) {
  let timer, turns = 0;
  async function refresh() {
    const turn = ++turns, isLatest = () => turn === turns;
    clearTimeout(timer);
    try {
      const answer = await ask();
      if (isLatest()) await show(answer, isLatest);
      if (isLatest()) showProblem(refresh, null);
    } catch (error) {
      if (error.status === 401) return document.querySelector("main").remove(), location.replace("/");
      if (isLatest()) forget(error), showProblem(refresh, error);
    }
    if (isLatest()) timer = setTimeout(refresh, everyMs.call?.() ?? everyMs);
  }
  refresh();
  return refresh;
}

// Gives the venue's status once it is known, and goes on checking that this browser is still signed in.
export const enter = () =>
  new Promise((resolve) => keepRefreshing(WATCH_MS, () => askStatus("rooms"), (venue) => (showFor(venue), resolve(venue))));

export const may = (role) => document.body.dataset.roles.split(" ").includes(role);
