// One talker: a name, the last seconds of level, captions, and the switch between clean and raw sound.

import { may } from "./frame.js";
import { element, fromTemplate } from "./parts.js";

const SHOWN_S = 20;
const RANGE_DB = 32;
const CAPTION_CHARACTERS = 200;
const [AMBER, RED] = ["#f5b841", "#ff6b6b"];

export function levelDb(pcm) {
  let energy = 0;
  for (const sample of pcm) energy += sample * sample;
  return 10 * Math.log10(energy / pcm.length + 1e-3);
}

export const loudness = (db, loudestDb) => Math.max(0, Math.min(1, 1 + (db - loudestDb) / RANGE_DB));

export class Lane {
  item = fromTemplate("lane").firstElementChild;
  #name = this.item.querySelector("input");
  #canvas = this.item.querySelector("canvas");
  #frames = [];
  #said = "";
  #colour;

  constructor(onChange, onHear) {
    this.#name.onchange = () => onChange({ name: this.#name.value });
    this.#name.onkeydown = (event) => event.key === "Enter" && this.#name.blur();
    for (const button of this.item.querySelectorAll("[data-hear]")) button.onclick = () => onHear(button.dataset.hear);
  }

  update({ colour, talker: [number, { name, channel }], nodes, stream, hearing }) {
    this.item.style.setProperty("--colour", (this.#colour = colour));
    this.#name.placeholder = `Talker ${number}`;
    this.#name.readOnly = !may("operate") && !may("archive");
    this.#name.title = `stream ${stream}`;
    if (document.activeElement !== this.#name) this.#name.value = name ?? "";
    const served = nodes.length ? `nodes ${nodes.join(" ")}` : "no node left";
    this.item.querySelector("small").textContent = [channel && `ch ${channel}`, served].filter(Boolean).join(" · ");
    for (const button of this.item.querySelectorAll("[data-hear]")) button.ariaPressed = button.dataset.hear === hearing;
  }

  add({ captured_at: at, samples, degraded, lost }, db) {
    this.#frames.push({ at, seconds: samples / 16000, db, mark: lost ? RED : degraded && AMBER });
    while (this.#frames[0].at < at - SHOWN_S) this.#frames.shift();
  }

  caption(finished, draft, isReset) {
    this.#said = [isReset ? "" : this.#said, ...finished].join(" ").slice(-CAPTION_CHARACTERS);
    this.item.querySelector(".caption").replaceChildren(element("i", this.#said), element("span", ` ${draft}`));
  }

  draw(now, loudestDb) {
    const canvas = this.#canvas;
    const width = (canvas.width = canvas.clientWidth * devicePixelRatio);
    const height = (canvas.height = canvas.clientHeight * devicePixelRatio);
    const pen = canvas.getContext("2d");
    const rule = 3 * devicePixelRatio;
    for (const { at, seconds, db, mark } of this.#frames) {
      const left = Math.round(width * (1 + (at - now) / SHOWN_S));
      const wide = Math.ceil((width * seconds) / SHOWN_S);
      const high = Math.max(devicePixelRatio, loudness(db, loudestDb) ** 1.5 * (height - 2 * rule));
      pen.fillStyle = mark || this.#colour;
      pen.fillRect(left, (height - rule - high) / 2, wide, high);
      if (mark) pen.fillRect(left, height - rule, wide, rule);
    }
  }
}
