// A meeting's transcript, for its archivist and for a guest: the lines, their search and their sound, and the export.

import { ask, escaped, request } from "./api.js";
import { keyed, on, showList } from "./controls.js";
import { fromTemplate, notify, say, sentence, talkerName } from "./parts.js";
import { hasAll, marked, wordsOf } from "./search.js";

const POLL_MS = 1000;
const WATCH_MS = 4000; // for what somebody else erases
const TRANSCRIPT_WITHIN_MS = 60000;
const STALLED_MS = 20000; // an export is made before its first byte is sent
const TYPING_MS = 200; // a search waits for a pause, since a day's lines take longer to draw than a key to press
const MARGIN_S = 0.2; // around a line that is played

const find = (selector) => document.querySelector(selector);

// Null if it is cut off. A proxy that hangs or loses power closes nothing.
async function wholeBodyOf({ body, headers }) {
  const stalled = new AbortController();
  let timer;
  const wait = () => {
    clearTimeout(timer);
    timer = setTimeout(() => stalled.abort(), STALLED_MS);
  };
  const watched = new TransformStream({ start: wait, transform: (piece, out) => (wait(), out.enqueue(piece)) });
  try {
    return await new Response(body.pipeThrough(watched, { signal: stalled.signal }), { headers }).blob();
  } catch {
    return null;
  } finally {
    clearTimeout(timer);
  }
}
const talkerIn = (meeting, stream) => Object.entries(meeting.talkers).find(([, { streams }]) => streams.includes(stream));

function loudnessChoice(button) {
  const choice = Object.assign(document.createElement("select"), { name: "loudness", ariaLabel: "Loudness of the exported mix" });
  for (const [use, lufs] of [["speech", -18], ["online video", -14], ["broadcast", -23]]) choice.add(new Option(`Mix for ${use}, ${lufs} LUFS`, lufs));
  if (button.dataset.needs) choice.dataset.needs = button.dataset.needs;
  choice.hidden = button.hidden;
  button.before(choice);
  return choice;
}

export class Reading {
  lines = [];
  #audio = new Audio();
  #token; #prepare; #meeting; #meetingAsRead; #playing; #isGrowing; #searching;

  // `prepare` gets each new row. Without a token, it uses the one that is signed in.
  constructor(prepare, token) {
    [this.#prepare, this.#token] = [prepare, token];
    this.#audio.onended = () => this.stop();
    find("[type=search]").onchange = () => this.#showLines();
    find("[type=search]").oninput = () => {
      clearTimeout(this.#searching);
      this.#searching = setTimeout(() => this.#showLines(), TYPING_MS);
    };
    const button = find("[data-do=export]"), loudness = loudnessChoice(button);
    on(button, () => this.#download(button, loudness.value));
  }

  get #path() {
    return escaped`rooms/${this.#meeting.room}/meetings/${this.#meeting.id}`;
  }

  restMs = () => (this.#isGrowing ? POLL_MS : WATCH_MS);
  talkerOf = (stream) => talkerIn(this.#meeting, stream);
  clock = (at) => new Date(1000 * Math.max(0, at - this.#meeting.opened_at)).toISOString().slice(11, 19);

  // With no meeting, it is cleared. The transcript may take a while to follow an erasure.
  // One that was asked for after the erasure has only lines that are kept.
  showMeeting(meeting) {
    [this.#meeting, this.#isGrowing] = [meeting, meeting && this.#isGrowing];
    const isNewlyErased = ({ stream, start }) => {
      const [now, before] = [meeting, this.#meetingAsRead].map((it) => talkerIn(it, stream)?.[1].erased_at);
      return start < now && now !== before;
    };
    this.lines = this.lines.filter((line) => meeting?.title && !isNewlyErased(line));
    this.#showLines();
  }

  async refresh(isLatest) {
    const meeting = this.#meeting;
    const asking = ask(`${this.#path}/transcript?details`, { withinMs: TRANSCRIPT_WITHIN_MS, token: this.#token });
    const { details = [], whole, saving, lacking, refusal } = await asking.catch((error) => (error.status ? { refusal: error.message } : Promise.reject(error)));
    if (!isLatest()) return;
    const [progress, isOpen] = [find("#progress"), this.#meeting.state !== "closed"];
    this.#meetingAsRead = meeting;
    this.lines = details; // those that the server does not give now may have been erased, so they go
    this.#isGrowing = !refusal && !whole && !isOpen && (saving || !lacking);
    const doing = saving ? "The room’s gateway is away or behind, and more may be saved…" : "Transcribing…";
    if (refusal) say(progress, this.#meeting.doubt ? "The transcript is withheld until what is in doubt has been decided." : sentence(refusal));
    else if (isOpen) say(progress, "These are the captions so far. The transcript is completed once the meeting has ended.");
    else if (this.#isGrowing) say(progress, `${doing} ${this.clock(this.lines.at(-1)?.end ?? 0)} so far.`);
    else if (lacking) say(progress, "Words may be missing: some sound was never saved, or is damaged, on an archive server that did not answer, or in a language for which the proxy has no model.");
    else say(progress, this.lines.length ? "" : "Nothing was heard.");
    this.#showLines();
  }

  stop() {
    this.#audio.pause();
    if (this.#playing) this.#playing.ariaPressed = false;
    this.#playing = undefined;
  }

  play(button, { stream, start, end }) {
    return this.playClip(button, escaped`/talkers/${stream}/audio?start=${start - MARGIN_S}&stop=${end + MARGIN_S}`);
  }

  // Gives its length in seconds, if it has begun to play.
  async playClip(button, path) {
    const isAgain = this.#playing === button;
    this.stop();
    if (isAgain) return;
    (this.#playing = button).ariaPressed = true;
    try {
      const clip = await (await request(this.#path + path, { token: this.#token })).blob();
      if (this.#playing !== button) return;
      URL.revokeObjectURL(this.#audio.src);
      this.#audio.src = URL.createObjectURL(clip);
      await this.#audio.play();
      return this.#audio.duration;
    } catch (error) {
      if (this.#playing !== button) return;
      this.stop();
      notify(error.message);
    }
  }

  #makeLine({ start }) {
    const row = fromTemplate("line").firstElementChild;
    row.querySelector("time").textContent = this.clock(start);
    row.firstChild.onclick = () => this.play(row.firstChild, row.item);
    this.#prepare(row);
    return row;
  }

  #showLines() {
    const words = wordsOf(find("[type=search]").value);
    showList(find("#lines"), keyed(this.lines, ({ id }) => id), (line) => this.#makeLine(line), (row, { speaker, text, heard, language }) => {
      const talker = this.talkerOf(speaker), name = talker ? talkerName(talker) : "Someone";
      if (row.shownFor === (row.shownFor = [name, words, text, heard].join("\n"))) return;
      row.hidden = !hasAll(`${name} ${text}`, words);
      row.className = !text ? "removed" : heard === undefined ? "" : "corrected";
      row.querySelector("b").replaceChildren(...marked(name, row.hidden ? [] : words));
      row.querySelector("span").replaceChildren(...marked(text || heard, row.hidden ? [] : words));
      if (language) row.querySelector("span").lang = language;
    });
    if (this.#playing && !this.#playing.isConnected) this.stop();
    const hits = find("#lines").querySelectorAll("li:not([hidden])").length;
    say(find("#hits"), !words.length ? "" : hits ? `${hits} of ${this.lines.length} lines match.` : "No line matches.");
  }

  async #download(button, lufs) {
    const label = button.textContent, name = `${this.#meeting.title}.zip`;
    button.textContent = "Exporting…";
    try {
      const fetchIt = async () => wholeBodyOf(await request(`${this.#path}/export?loudness=${lufs}`, { token: this.#token }));
      const zip = (await fetchIt()) ?? (await fetchIt()); // perhaps from another proxy
      if (!zip) throw new Error("The export was cut off. Try again.");
      const href = URL.createObjectURL(zip);
      Object.assign(document.createElement("a"), { href, download: name }).click();
    } finally {
      button.textContent = label;
    }
  }
}
