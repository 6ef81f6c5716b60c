// Every room at a glance. The proxy lists those in trouble first.

import { NodeMap } from "./map.js";
import { fromTemplate, measure, nodesHeard, showFigures, showTroubles, stateOf, withMeeting } from "./parts.js";

export class VenueView {
  #main;
  #cards = new Map();

  constructor(main) {
    this.#main = main;
  }

  update({ rooms: reported, meetings }) {
    const rooms = reported.map((status) => withMeeting(status, meetings[status.room]));
    rooms.forEach((status, place) => {
      const state = meetings[status.room] ? stateOf(meetings[status.room], status) : "none";
      const { card, map } = this.#cardOf(status.room);
      if (this.#main.children[place] !== card) this.#main.insertBefore(card, this.#main.children[place] ?? null);
      card.classList.toggle("troubled", status.troubles.length > 0);
      card.classList.toggle("down", !status.reachable);
      map.update(status);
      showTroubles(card.querySelector(".chips"), status);
      showFigures(card.querySelector("dl"), {
        meeting: state === "unknown" ? "not confirmed" : state,
        talkers: status.reachable ? status.streams.length : "–",
        nodes: nodesHeard(status),
        delay: measure(status.delay_p99_ms, "ms"),
        airtime: measure(status.air_kbps, "Mbps", 0.001, 1),
      });
    });
    const troubled = rooms.filter((status) => status.troubles.length).length;
    const troubles = troubled ? [`rooms in trouble: ${troubled} of ${rooms.length}`] : [];
    showTroubles(document.getElementById("troubles"), { reachable: true, troubles });
  }

  forget() {}

  close() {}

  #cardOf(room) {
    if (!this.#cards.has(room)) {
      const card = fromTemplate("venue-card").firstElementChild;
      card.href = `#/room/${encodeURIComponent(room)}`;
      card.querySelector("h2").textContent = room;
      this.#cards.set(room, { card, map: new NodeMap(card.querySelector(".map")) });
    }
    return this.#cards.get(room);
  }
}
