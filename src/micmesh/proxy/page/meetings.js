// The list of meetings. Each leads to its own page.

import { ask } from "./api.js";
import { enter } from "./frame.js";
import { fromTemplate, meetingFacts, talkerName } from "./parts.js";

const [search, empty, list] = ["input", ".empty", "ol"].map((selector) => document.querySelector(selector));

function card(meeting) {
  const item = fromTemplate("meeting").firstElementChild;
  item.querySelector("a").href = `/transcript#${new URLSearchParams({ room: meeting.room, id: meeting.id })}`;
  item.querySelector("h2").textContent = meeting.title;
  item.querySelector(".facts").textContent = meetingFacts(meeting);
  item.querySelector(".names").textContent = Object.entries(meeting.talkers).map(talkerName).join(", ");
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
    Object.assign(empty, { hidden: false, textContent: error.message });
  }
}

search.oninput = refresh;
enter().finally(refresh);
