// One meeting, for its client to read, hear and download. Its address is /guest#room=ROOM&id=ID&key=TOKEN, and signs nobody in.

import { ask, escaped } from "./api.js";
import { meetingFacts, say } from "./parts.js";
import { Reading } from "./reading.js";

const asked = new URLSearchParams(location.hash.slice(1)), token = asked.get("key") ?? "";
const [name, facts, ...parts] = document.querySelectorAll("#name, .facts, #actions, #transcript");
const reading = new Reading(() => {}, token);

function show(meeting, about) {
  say(name, (document.title = meeting?.title || "Meeting"));
  say(facts, about);
  for (const part of parts) part.hidden = !meeting?.title;
  reading.showMeeting(meeting);
}

addEventListener("hashchange", () => location.reload());
for (;;) {
  try {
    const meeting = await ask(escaped`rooms/${asked.get("room")}/meetings/${asked.get("id")}`, { token });
    show(meeting, meetingFacts(meeting));
    await reading.refresh(() => true);
  } catch (error) {
    if ([401, 403, 404].includes(error.status)) {
      show(undefined, `This link does not work: ${error.message}.`);
      break;
    }
    say(facts, `${error.message} Trying again.`);
  }
  await new Promise((resolve) => setTimeout(resolve, reading.restMs()));
}
