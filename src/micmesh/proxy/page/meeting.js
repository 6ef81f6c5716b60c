// The bar above a room, from which its meeting is opened, muted, shown as a QR code and closed.

import { follow, order } from "./api.js";
import { may } from "./frame.js";
import { notify, stateOf } from "./parts.js";

const MOST_NAMED = 5;
const PROMPT_MS = 250;

function describeMeeting(meeting, status) {
  const known = { open: "Listening", muted: "Muted", closed: "Not listening" }[stateOf(meeting, status)];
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
  #bar; #path; #meeting; #status; #isMuteLast; #line;

  constructor(bar, roomPath) {
    this.#bar = bar;
    this.#path = `${roomPath}/meetings`;
    if (may("operate")) this.#line = follow(`${roomPath}/mute`, (text) => this.#hearOverTheLine(JSON.parse(text)));
    bar.querySelector("form").onsubmit = (event) => {
      event.preventDefault();
      this.#isMuteLast = false;
      const fields = new FormData(event.target);
      this.#send("", { title: fields.get("title"), retention_days: Number(fields.get("days")) });
    };
    // Two buttons that never move, so that neither a double click nor a colleague's click undoes a mute.
    bar.querySelector("[data-do=mute]").onclick = () => this.#mute();
    bar.querySelector("[data-do=unmute]").onclick = () => this.#unmute();
    bar.querySelector("[data-do=close]").onclick = () =>
      confirm(`End “${this.#meeting.title}”?`) && this.#stop(`/${this.#meeting.id}/close`);
    bar.querySelector("[data-do=invite]").onclick = () => this.#invite("GET").catch((error) => notify(error.message));
    bar.querySelector("[data-do=new-code]").onclick = () =>
      confirm("Shut out everyone who has this code?") && this.#invite("POST").catch((error) => notify(error.message));
  }

  update(meeting, status) {
    [this.#meeting, this.#status] = [meeting, status];
    const isOpen = Boolean(meeting) && meeting.state !== "closed";
    this.#show(stateOf(meeting, status), describeMeeting(meeting, status));
    this.#bar.querySelector("form").hidden = isOpen;
    this.#bar.querySelector(".controls").hidden = !isOpen;
    this.#bar.querySelector(".controls h2").textContent = meeting?.title ?? "";
    this.#bar.querySelector("[data-do=unmute]").disabled = meeting?.state !== "muted";
  }

  // The Mute button stays, since an order may still get through.
  forget() {
    this.#status = undefined;
    this.#show("unknown", "Not known: the microphones may be on");
    this.#bar.querySelector("[data-do=unmute]").disabled = true;
  }

  close() {
    this.#line?.();
  }

  #show(state, text) {
    this.#bar.dataset.state = state;
    this.#bar.querySelector(".state").textContent = text;
  }

  #mute() {
    this.#stop("/current/mute");
  }

  // A flood can keep a new connection waiting. The mute then goes over one that is open already.
  async #stop(path) {
    this.#isMuteLast = true;
    const overTheLine = () => this.#isMuteLast && this.#line?.send("mute");
    const timer = setTimeout(overTheLine, PROMPT_MS);
    if (await this.#send(path)) clearTimeout(timer);
  }

  #hearOverTheLine({ confirmed }) {
    if (confirmed && !this.#status) notify("The server is hard to reach, but every node has confirmed the mute.");
  }

  // A mute that is pressed while this is on its way may arrive first, so it is then sent again.
  async #unmute() {
    this.#isMuteLast = false;
    await this.#send(`/${this.#meeting.id}/unmute`);
    if (this.#isMuteLast) this.#mute();
  }

  // Gives whether the server has answered.
  #send(path, body) {
    this.#show("unknown", "Waiting for the server…");
    return order(this.#path + path, "POST", body).then(
      (meeting) => (this.#status && this.update(meeting, this.#status), true),
      (error) => (notify(error.message), Boolean(error.status)),
    );
  }

  async #invite(method) {
    const { url, qr, site, code } = await order(`${this.#path}/${this.#meeting.id}/invitation`, method);
    const dialog = this.#bar.querySelector("dialog");
    dialog.querySelector("h2").textContent = this.#meeting.title;
    dialog.querySelector("img").src = qr;
    dialog.querySelector("a").href = url;
    dialog.querySelector(".site").textContent = site.replace("http://", "");
    dialog.querySelector(".code").textContent = code;
    dialog.showModal();
  }
}
