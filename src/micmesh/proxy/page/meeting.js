// The bar above a room, from which its meeting is opened, muted, shown as a QR code and closed.

import { ask, escaped, follow, order } from "./api.js";
import { askPerson, hideUnlessInUse, keyed, on, showList } from "./controls.js";
import { changeSettings, excludeEachOther } from "./editing.js";
import { hasOthers, newKey } from "./failover.js";
import { may } from "./frame.js";
import { Invitation } from "./invitation.js";
import { markAsOff } from "./off.js";
import { element, notify, say, stateOf } from "./parts.js";

const MOST_NAMED = 5;
const PROMPT_MS = 250;
const CROSSED = "The start crossed an order that was given elsewhere. Press Unmute to listen.";
const ZERO_DAYS = "0 days would erase the meeting as soon as it ends. To keep it for good, give 36500. To keep nothing, give 1 and delete it afterwards.";

function describeMeeting(meeting, status) {
  const known = { open: "Listening", muted: "Muted", closed: "Not listening" }[stateOf(meeting, status)];
  const off = status.nodes.filter((node) => node.off).length;
  if (known === "Muted") {
    const muted = off ? `Muted, with ${off} marked as off` : known;
    return meeting.muted_because === "crossed" ? `${muted}. ${CROSSED}` : muted;
  }
  if (known) return known;
  if (!meeting) return "No meeting is open";
  if (meeting.state === "open") {
    return meeting.nodes === 0 ? "Open, but the room has no nodes to listen with" : "Open, but the room is not heard";
  }
  const unmuted = Object.values(meeting.unmuted_nodes);
  if (!unmuted.length || !status.reachable) return "Mute not confirmed";
  const named = unmuted.slice(0, MOST_NAMED).join(", ") + (unmuted.length > MOST_NAMED ? " and more" : "");
  return `Muted on ${meeting.nodes - unmuted.length} of ${meeting.nodes}. No answer from ${named}`;
}

export class MeetingBar {
  #bar; #find; #room; #path; #meeting; #status; #isMuteLast; #line; #invitation;

  constructor(bar, room) {
    [this.#bar, this.#room, this.#path] = [bar, room, escaped`rooms/${room}/meetings`];
    this.#find = (selector) => bar.querySelector(selector);
    this.#invitation = new Invitation(this.#find("dialog"), this.#path);
    if (may("operate")) this.#line = follow(escaped`rooms/${room}/mute`, (text) => this.#hearOverTheLine(JSON.parse(text)));
    const form = this.#find("form"), { title, days } = form.elements;
    form.oninput = () => {
      title.setCustomValidity(title.value.trim() ? "" : "Give the meeting a title.");
      days.setCustomValidity(days.valueAsNumber === 0 ? ZERO_DAYS : "");
    };
    excludeEachOther(form.elements.isPrivate, form.elements.poster);
    on(form, () => this.#open(form));
    // Two buttons that never move, so that neither a double click nor a colleague's click undoes a mute.
    // Mute is never busy: an earlier press may still be waiting for its answer.
    this.#find("[data-do=mute]").onclick = () => this.#mute();
    on(this.#find("[data-do=unmute]"), () => this.#unmute());
    on(this.#find("[data-do=close]"), () => this.#end(this.#meeting));
    on(this.#find("[data-do=invite]"), () => this.#invitation.open(this.#meeting));
    on(this.#find("[data-do=settings]"), () => changeSettings(this.#path + escaped`/${this.#meeting.id}`, this.#meeting));
    this.#find(":scope > a").href = `/links#${new URLSearchParams({ room })}`;
  }

  update(meeting, status) {
    [this.#meeting, this.#status] = [meeting, status];
    const isOpen = Boolean(meeting) && meeting.state !== "closed";
    this.#show(stateOf(meeting, status), describeMeeting(meeting, status));
    hideUnlessInUse(this.#find("form"), isOpen);
    this.#find(".controls").hidden = !isOpen;
    say(this.#find(".controls h2"), meeting?.title ?? "");
    this.#find(".private").hidden = !meeting?.private;
    this.#find(".on-poster").hidden = !meeting?.poster || meeting.private;
    this.#find("[data-do=unmute]").disabled = meeting?.state !== "muted";
    this.#showSilent(status.nodes.filter(({ node, alive }) => !alive && meeting?.unmuted_nodes[node]));
    this.#invitation.closeUnlessOf(isOpen && meeting);
  }

  // The Mute button stays, since an order may still get through.
  forget() {
    this.#status = undefined;
    this.#show("unknown", "Not known: the microphones may be on");
    this.#find("[data-do=unmute]").disabled = true;
    this.#showSilent([]);
  }

  close() {
    this.#line?.();
    this.#invitation.closeUnlessOf(null);
  }

  #show(state, text) {
    this.#bar.dataset.state = state;
    say(this.#find(".state"), text);
  }

  // The nodes that a mute waits for, and that are not heard.
  #showSilent(nodes) {
    showList(this.#find(".silent-nodes"), keyed(nodes, ({ name }) => name), ({ name }) => {
      const button = element("button", `Mark ${name} as off`);
      on(button, async () => {
        const { members } = await ask(escaped`rooms/${this.#room}/fleet`);
        const done = await markAsOff(this.#room, members.find((member) => member.name === name));
        if (done) notify(done);
      });
      return button;
    });
  }

  async #open(form) {
    const { title, days, isPrivate, poster } = form.elements;
    this.#isMuteLast = false;
    const { meeting } = await this.#send("", { title: title.value, retention_days: days.valueAsNumber, private: isPrivate.checked, poster: poster.checked });
    if (!meeting) return;
    [title.value, poster.checked] = ["", false];
    this.#find(".state").focus(); // the next Tab leads to Mute
    hideUnlessInUse(form, true);
  }

  async #end({ id, title }) {
    if (!(await askPerson(`End “${title}”?`, "End"))) return;
    this.#find(".state").focus();
    const path = escaped`/${id}/close`;
    if (this.#meeting?.id === id) this.#stop(path);
    else this.#send(path); // a colleague has opened the next meanwhile, and that is not to be muted
  }

  #mute() {
    this.#stop("/current/mute");
  }

  // A flood can keep a new connection waiting. The mute then goes over one that is open already.
  async #stop(path) {
    this.#isMuteLast = true;
    const key = newKey();
    const overTheLine = () => this.#isMuteLast && this.#line?.send(hasOthers ? `mute ${key}` : "mute");
    const timer = setTimeout(overTheLine, PROMPT_MS);
    if ((await this.#send(path, undefined, key)).isAnswered) clearTimeout(timer);
  }

  #hearOverTheLine({ confirmed }) {
    if (confirmed && !this.#status) notify("The server is hard to reach, but every node has confirmed the mute.");
  }

  // A mute that is pressed while this is on its way may arrive first, so it is then sent again.
  async #unmute() {
    this.#isMuteLast = false;
    await this.#send(escaped`/${this.#meeting.id}/unmute`);
    if (this.#isMuteLast) this.#mute();
  }

  async #send(path, body, key) {
    this.#show("unknown", "Waiting for the server…");
    try {
      const meeting = await order(this.#path + path, "POST", body, { key });
      if (this.#status) this.update(meeting, this.#status);
      return { meeting, isAnswered: true };
    } catch (error) {
      notify(error.message);
      return { isAnswered: Boolean(error.status) };
    }
  }
}
