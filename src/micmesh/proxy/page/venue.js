// Every room at a glance. The proxy lists those in trouble first.

import { keyed, showList } from "./controls.js";
import { NodeMap } from "./map.js";
import { fromTemplate, measure, nodesHeard, showFigures, showTroubles, stateOf, withMeeting } from "./parts.js";

function makeCard({ room }) {
  const card = fromTemplate("venue-card").firstElementChild;
  card.href = `#/room/${encodeURIComponent(room)}`;
  card.querySelector("h2").textContent = room;
  return Object.assign(card, { map: new NodeMap(card.querySelector(".map")) });
}

export class VenueView {
  #main;

  constructor(main) {
    this.#main = main;
  }

  update({ rooms: reported, meetings }) {
    const rooms = reported.map((status) => withMeeting(status, meetings[status.room]));
    showList(this.#main, keyed(rooms, ({ room }) => room), makeCard, (card, status) => {
      const state = meetings[status.room] ? stateOf(meetings[status.room], status) : "none";
      card.classList.toggle("troubled", status.troubles.length > 0);
      card.classList.toggle("down", !status.reachable);
      card.map.update(status);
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
}
