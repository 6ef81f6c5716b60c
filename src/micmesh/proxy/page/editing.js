// The forms in which staff change a meeting's settings, correct a line, and share the meeting.

import { order } from "./api.js";
import { askPerson } from "./controls.js";
import { element, isSomeone, numberedName, sentence, talkerName } from "./parts.js";

function field(label, tag, properties) {
  const [part, input] = [element("label", label, properties.type === "checkbox" ? "" : "field"), element(tag)];
  part.append(Object.assign(input, properties));
  return part;
}

// If `save` fails, the form comes back as it was filled in.
async function askAndSave(question, yes, fields, save) {
  const problem = Object.assign(element("p"), { role: "alert" });
  for (let form; (form = await askPerson(question, yes, ...fields, problem)); ) {
    try {
      return await save(form.elements);
    } catch (error) {
      problem.textContent = error.status ? sentence(error.message) : error.message;
    }
  }
}

// Only what differs is sent, so that a colleague's other changes stand.
async function patch(path, before, after, conditions) {
  const changed = Object.entries(after).filter(([key, value]) => JSON.stringify(value) !== JSON.stringify(before[key]));
  if (changed.length) await order(path, "PATCH", { ...Object.fromEntries(changed), ...conditions });
}

// Ticking either box clears the other.
export function excludeEachOther(one, other) {
  one.onchange = () => (other.checked &&= !one.checked);
  other.onchange = () => (one.checked &&= !other.checked);
}

export function changeSettings(path, meeting) {
  const fields = [
    field("Title", "input", { name: "title", value: meeting.title, maxLength: 200, required: true, dir: "auto" }),
    field("Days to keep it, from its end", "input", { name: "days", type: "number", min: 0, max: 36500, step: "any", value: meeting.retention_days }),
    field("Languages, such as en, de, zh", "input", { name: "languages", value: meeting.languages.join(", "), required: true }),
    field("Names and terms for the captions, one on each line", "textarea", { name: "words", value: meeting.words.join("\n"), rows: 5, dir: "auto" }),
    field("Private: the room’s screen, overlay and poster do not show it", "input", { name: "isPrivate", type: "checkbox", checked: meeting.private }),
    field("On the poster: whoever has ever scanned it can read along", "input", { name: "poster", type: "checkbox", checked: meeting.poster && !meeting.private }),
  ];
  excludeEachOther(...fields.slice(-2).map((part) => part.lastChild));
  return askAndSave("The meeting’s settings", "Save", fields, ({ title, days, languages, words, isPrivate, poster }) =>
    patch(path, { ...meeting, poster: meeting.poster && !(meeting.private && isPrivate.checked) }, {
      title: title.value,
      retention_days: days.value ? Number(days.value) : meeting.retention_days,
      languages: languages.value.split(/[\s,;]+/).filter(Boolean),
      words: words.value.split("\n").filter(Boolean),
      private: isPrivate.checked,
      poster: poster.checked,
    }),
  );
}

// `number` is that of the line's talker, or 0.
export function correctLine(path, meeting, line, number) {
  const fields = [field("Words; leave it empty to take the line out", "textarea", { name: "text", value: line.text, rows: 4, maxLength: 2000, dir: "auto" }),
    field("Spoken by", "select", { name: "talker" })];
  const talkers = Object.entries(meeting.talkers).filter((it) => !(it[1].erased_at || isSomeone(it)) || Number(it[0]) === number);
  const hasANamesake = (talker) => talkers.some((other) => other !== talker && talkerName(other) === talkerName(talker));
  const nameOf = (talker) => (hasANamesake(talker) || isSomeone(talker) ? numberedName(talker) : talkerName(talker));
  const options = [...talkers.map((talker) => [nameOf(talker), talker[0]]), ["Someone", 0]];
  fields[1].lastChild.append(...options.map(([name, its]) => new Option(name, its, false, Number(its) === number)));
  fields[0].onkeydown = (event) => {
    if (event.key !== "Enter" || event.isComposing) return;
    event.preventDefault();
    event.target.form.querySelector("[value=yes]").click();
  };
  if (line.heard !== undefined) fields.push(field(`Undo all corrections, back to “${line.heard}”`, "input", { name: "undo", type: "checkbox" }));
  return askAndSave("Correct this line", "Save", fields, ({ text, talker, undo }) => {
    const after = undo?.checked ? { text: null, talker: null } : { text: text.value, talker: Number(talker.value) };
    return patch(`${path}/transcript/${encodeURIComponent(line.id)}`, { text: line.text, talker: number }, after, after.text === line.text ? {} : { was: line.text });
  });
}

export function addGuest(path) {
  const fields = [field("For whom", "input", { name: "who", maxLength: 80, required: true, dir: "auto" }),
    field("Days until it expires", "input", { name: "days", type: "number", min: 1, max: 366, value: 30, required: true }),
    field("With the room track, which has every aside, also those that are not in the transcript", "input", { name: "roomTrack", type: "checkbox" })];
  const question = "Whoever has the link can read, hear and download this meeting, and do nothing else.";
  return askAndSave(question, "Make a link", fields, ({ who, days, roomTrack }) =>
    order(`${path}/guests${roomTrack.checked ? "?room_track=on" : ""}`, "POST", { who: who.value, days: Number(days.value) }),
  );
}
