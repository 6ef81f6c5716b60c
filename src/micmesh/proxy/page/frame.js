// What every page for the staff has: the brand, the links between the pages, and who is signed in.

import { askStatus } from "./api.js";

const header = document.querySelector("header");
header.insertAdjacentHTML(
  "afterbegin",
  `<a class="brand" href="/#/venue"><svg viewBox="0 0 24 24" aria-hidden="true">
    <path d="M5 17 12 5l7 12z"/><circle cx="5" cy="17" r="3"/><circle cx="12" cy="5" r="3"/><circle cx="19" cy="17" r="3"/>
  </svg>micmesh</a>`,
);
header.insertAdjacentHTML(
  "beforeend",
  `<nav hidden><a href="/">Rooms</a><a href="/fleet" data-needs="operate">Nodes</a>
    <a href="/meetings" data-needs="archive operate">Meetings</a><a href="/people" data-needs="owner">People</a>
    <button hidden>Sign out</button></nav>`,
);
header.querySelector("nav button").onclick = () => {
  delete localStorage.token;
  location.assign("/");
};

// An element with `data-needs` is shown only to someone who has one of those roles.
export function showFor({ who, roles }) {
  document.body.dataset.roles = roles.join(" ");
  header.querySelector("nav").hidden = false;
  Object.assign(header.querySelector("nav button"), { hidden: !localStorage.token, title: who ?? "" });
}

// Gives the venue's status. Whoever is not signed in is sent to the first page, which tells them how to.
export async function enter() {
  try {
    const venue = await askStatus("rooms");
    showFor(venue.me);
    return venue;
  } catch (error) {
    if (error.status === 401) location.replace("/");
    throw error;
  }
}

export const may = (role) => document.body.dataset.roles.split(" ").includes(role);
