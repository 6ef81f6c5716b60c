// The list of meetings. Each leads to its own page.

import { ask } from "./api.js";
import { keyed, on, showList } from "./controls.js";
import { findMeetings } from "./dates.js";
import { enter, may } from "./frame.js";
import { element, fromTemplate, isSomeone, meetingFacts, say, talkerName } from "./parts.js";
import { marked, wordsOf } from "./search.js";

const RETRY_MS = 2000;
const FOLLOW_MS = 5000;
const RESTS_FOR_EACH_MS = 50;
const TYPING_MS = 300; // a search of the transcripts waits for a pause

const [search, empty, list, said] = ["input", ".empty", "ol", "#said"].map((selector) => document.querySelector(selector));
const makeCard = () => fromTemplate("meeting").firstElementChild;
let found = { meetings: [] }; // in the transcripts

function showCard(item, meeting) {
  item.querySelector("a").href = `/transcript#${new URLSearchParams({ room: meeting.room, id: meeting.id })}`;
  say(item.querySelector("h2"), meeting.title || "A deleted meeting");
  say(item.querySelector(".facts"), meetingFacts(meeting));
  say(item.querySelector(".names"), Object.entries(meeting.talkers).filter((it) => !isSomeone(it)).map(talkerName).join(", "));
}

function showSaid(latest) {
  found = latest;
  said.hidden = !found.meetings.length && found.whole !== false;
  said.querySelector("button").hidden = !found.before;
  empty.hidden ||= found.meetings.length > 0;
  say(said.querySelector("small"), found.whole === false ? "some transcripts have yet to be made or indexed, so there may be more" : "");
  showList(said.querySelector("ol"), keyed(found.meetings, ({ id }) => id), makeCard, (item, meeting) => {
    showCard(item, meeting);
    item.querySelector("a").href += `&${new URLSearchParams({ q: search.value })}`;
    item.querySelector(".names").replaceChildren(...meeting.lines.map(([, , , text]) => {
      const quote = Object.assign(element("blockquote"), { dir: "auto" });
      quote.append(...marked(text, wordsOf(search.value)));
      return quote;
    }));
  });
}

async function searchTranscripts(words) {
  const earlier = found;
  if (words !== search.value || !words.trim() || !may("archive")) return;
  const latest = await ask(`transcripts?${new URLSearchParams({ q: words, before: earlier.before ?? "inf" })}`);
  if (earlier === found) showSaid({ ...latest, meetings: [...earlier.meetings, ...latest.meetings] });
}

function showMeetings(meetings) {
  showList(list, keyed(meetings, ({ id }) => id), makeCard, showCard);
  Object.assign(empty, { hidden: meetings.length > 0, textContent: "No meeting was found." });
  showSaid(found);
}

// Follows what others open, change and delete. A long list is asked for less often.
async function keepFollowing() {
  const words = search.value, beganAt = performance.now();
  const meetings = document.hidden ? null : await findMeetings(words).catch(() => null);
  if (meetings && words === search.value) showMeetings(meetings);
  setTimeout(keepFollowing, Math.max(FOLLOW_MS, RESTS_FOR_EACH_MS * (performance.now() - beganAt)));
}

async function refresh(words) {
  if (words !== search.value) return;
  try {
    const meetings = await findMeetings(words);
    if (words !== search.value) return;
    found = { meetings: [] };
    showMeetings(meetings);
    await new Promise((resolve) => setTimeout(resolve, TYPING_MS));
    await searchTranscripts(words);
  } catch (error) {
    Object.assign(empty, { hidden: false, textContent: error.message });
    if (error.status !== 403) setTimeout(refresh, RETRY_MS, words);
  }
}

await enter();
on(said.querySelector("button"), () => searchTranscripts(search.value));
search.oninput = () => refresh(search.value);
addEventListener("pageshow", ({ persisted }) => persisted && refresh(search.value)); // by the Back button
document.addEventListener("visibilitychange", () => document.hidden || refresh(search.value)); // its quotes too
refresh(search.value);
setTimeout(keepFollowing, FOLLOW_MS);
