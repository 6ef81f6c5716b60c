// The list of meetings. Each leads to its own page.

import { ask } from "./api.js";
import { keyed, showList } from "./controls.js";
import { enter } from "./frame.js";
import { fromTemplate, meetingFacts, say, talkerName } from "./parts.js";

const RETRY_MS = 2000;

const [search, empty, list] = ["input", ".empty", "ol"].map((selector) => document.querySelector(selector));

function showCard(item, meeting) {
  item.querySelector("a").href = `/transcript#${new URLSearchParams({ room: meeting.room, id: meeting.id })}`;
  say(item.querySelector("h2"), meeting.title || "A deleted meeting");
  say(item.querySelector(".facts"), meetingFacts(meeting));
  say(item.querySelector(".names"), Object.entries(meeting.talkers).map(talkerName).join(", "));
}

async function refresh(words) {
  if (words !== search.value) return;
  try {
    const { meetings } = await ask(`meetings?q=${encodeURIComponent(words)}`);
    if (words !== search.value) return;
    showList(list, keyed(meetings, ({ id }) => id), () => fromTemplate("meeting").firstElementChild, showCard);
    Object.assign(empty, { hidden: meetings.length > 0, textContent: "No meeting was found." });
  } catch (error) {
    Object.assign(empty, { hidden: false, textContent: error.message });
    if (error.status !== 403) setTimeout(refresh, RETRY_MS, words);
  }
}

await enter();
search.oninput = () => refresh(search.value);
addEventListener("pageshow", ({ persisted }) => persisted && refresh(search.value)); // by the Back button
refresh(search.value);
