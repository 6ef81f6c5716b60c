// The dialog with a meeting's QR code. While it is open it follows the code, which a colleague may replace.

import { askStatus, escaped, order } from "./api.js";
import { askPerson, on } from "./controls.js";
import { say } from "./parts.js";

const POLL_MS = 2000;

export class Invitation {
  #dialog; #meetings; #id; #polling;

  constructor(dialog, meetingsPath) {
    [this.#dialog, this.#meetings] = [dialog, meetingsPath];
    on(dialog.querySelector("[data-do=new-code]"), async () => {
      if (await askPerson("Shut out everyone who has this code?", "New code")) this.#show(await order(this.#path, "POST"));
    });
  }

  async open({ id, title }) {
    this.#id = id;
    this.#show(await askStatus(this.#path));
    say(this.#dialog.querySelector("h2"), title);
    this.#dialog.showModal();
    this.#follow();
  }

  closeUnlessOf(meeting) {
    if (meeting?.id !== this.#id) this.#dialog.close();
  }

  get #path() {
    return this.#meetings + escaped`/${this.#id}/invitation`;
  }

  #follow() {
    clearTimeout(this.#polling);
    this.#polling = setTimeout(async () => {
      if (!this.#dialog.open) return;
      await askStatus(this.#path).then(
        (invitation) => this.#show(invitation),
        () => say(this.#dialog.querySelector(".doubt"), "This code cannot be checked just now, and may have been replaced."),
      );
      this.#follow();
    }, POLL_MS);
  }

  #show({ url, qr, site, code }) {
    const find = (selector) => this.#dialog.querySelector(selector);
    if (find("img").src !== qr) [find("img").src, find("a").href] = [qr, url];
    say(find(".site"), site.replace("http://", ""));
    say(find(".code"), code);
    say(find(".doubt"), "");
  }
}
