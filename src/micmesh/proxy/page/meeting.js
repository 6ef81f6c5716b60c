// The bar above a room, from which its meeting is opened, muted, shown as a QR code and closed.

import { ask } from "./api.js";
import { notify } from "./parts.js";

const MOST_NAMED = 5;

function describeMeeting(meeting) {
  if (meeting?.state === "open") return meeting.nodes === 0 ? "Open, but the room has no nodes to listen with" : "Listening";
  if (!meeting || meeting.confirmed) return meeting?.state === "muted" ? "Muted" : "Not listening";
  const unmuted = Object.values(meeting.unmuted_nodes);
  if (!unmuted.length) return "Mute not confirmed";
  const named = unmuted.slice(0, MOST_NAMED).join(", ") + (unmuted.length > MOST_NAMED ? " and more" : "");
  return `Muted on ${meeting.nodes - unmuted.length} of ${meeting.nodes}. No answer from ${named}`;
}

export class MeetingBar {
  #bar; #path; #meeting;

  constructor(bar, roomPath) {
    this.#bar = bar;
    this.#path = `${roomPath}/meetings`;
    bar.querySelector("form").onsubmit = (event) => {
      event.preventDefault();
      const fields = new FormData(event.target);
      this.#send("", { title: fields.get("title"), retention_days: Number(fields.get("days")) });
    };
    bar.querySelector("[data-do=mute]").onclick = () =>
      this.#send(`/${this.#meeting.id}/${this.#meeting.state === "muted" ? "unmute" : "mute"}`);
    bar.querySelector("[data-do=close]").onclick = () =>
      confirm(`End “${this.#meeting.title}”?`) && this.#send(`/${this.#meeting.id}/close`);
    bar.querySelector("[data-do=invite]").onclick = () => this.#invite("GET").catch((error) => notify(error.message));
    bar.querySelector("[data-do=new-code]").onclick = () =>
      confirm("Shut out everyone who has this code?") && this.#invite("POST").catch((error) => notify(error.message));
  }

  update(meeting) {
    this.#meeting = meeting;
    const isOpen = Boolean(meeting) && meeting.state !== "closed";
    this.#bar.dataset.state = meeting?.confirmed === false ? "open" : (meeting?.state ?? "closed");
    this.#bar.querySelector(".state").textContent = describeMeeting(meeting);
    this.#bar.querySelector("form").hidden = isOpen;
    this.#bar.querySelector(".controls").hidden = !isOpen;
    this.#bar.querySelector(".controls h2").textContent = meeting?.title ?? "";
    this.#bar.querySelector("[data-do=mute]").textContent = meeting?.state === "muted" ? "Unmute" : "Mute";
  }

  #send(path, body) {
    ask(this.#path + path, "POST", body).then(
      (meeting) => this.update(meeting),
      (error) => notify(error.message),
    );
  }

  async #invite(method) {
    const { url, qr, site, code } = await ask(`${this.#path}/${this.#meeting.id}/invitation`, method);
    const dialog = this.#bar.querySelector("dialog");
    dialog.querySelector("h2").textContent = this.#meeting.title;
    dialog.querySelector("img").src = qr;
    dialog.querySelector("a").href = url;
    dialog.querySelector(".site").textContent = site.replace("http://", "");
    dialog.querySelector(".code").textContent = code;
    dialog.showModal();
  }
}
