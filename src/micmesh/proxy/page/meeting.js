// The bar above a room, from which its meeting is opened, muted, shown as a QR code and closed.

import { ask } from "./api.js";
import { notify } from "./parts.js";

function describeMeeting(meeting) {
  if (!meeting) return "Not listening";
  if (meeting.state === "open") return "Listening";
  if (!meeting.confirmed) return "Mute not confirmed";
  return meeting.unmuted_nodes.length ? `Muted, but for nodes ${meeting.unmuted_nodes.join(", ")}` : "Muted";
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
    bar.querySelector("[data-do=invite]").onclick = () => this.#invite().catch((error) => notify(error.message));
  }

  update(meeting) {
    this.#meeting = meeting;
    this.#bar.dataset.state = meeting?.state ?? "closed";
    this.#bar.querySelector(".state").textContent = describeMeeting(meeting);
    this.#bar.querySelector("form").hidden = Boolean(meeting);
    this.#bar.querySelector(".controls").hidden = !meeting;
    this.#bar.querySelector(".controls h2").textContent = meeting?.title ?? "";
    this.#bar.querySelector("[data-do=mute]").textContent = meeting?.state === "muted" ? "Unmute" : "Mute";
  }

  #send(path, body) {
    ask(this.#path + path, "POST", body).then(
      (meeting) => this.update(meeting.state === "closed" ? undefined : meeting),
      (error) => notify(error.message),
    );
  }

  async #invite() {
    const { url, qr } = await ask(`${this.#path}/${this.#meeting.id}/invitation`);
    const dialog = this.#bar.querySelector("dialog");
    dialog.querySelector("h2").textContent = this.#meeting.title;
    dialog.querySelector("img").src = qr;
    dialog.querySelector("a").href = url;
    dialog.showModal();
  }
}
