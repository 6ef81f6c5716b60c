// One talker: a name, the last seconds of level, captions, and the switch between clean and raw sound.

import { SavedField } from "./controls.js";
import { may } from "./frame.js";
import { element, fromTemplate, say, talkerName } from "./parts.js";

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
  row = fromTemplate("lane").firstElementChild;
  #name = this.row.querySelector("input");
  #canvas = this.row.querySelector("canvas");
  #frames = [];
  #colour; #field;

  constructor(saveName, onHear) {
    this.#field = new SavedField(this.#name, saveName);
    for (const button of this.row.querySelectorAll("[data-hear]")) button.onclick = () => onHear(button.dataset.hear);
  }

  update({ colour, talker: [number, { name, channel }] = [undefined, {}], nodes, stream, hearing }) {
    this.row.style.setProperty("--colour", (this.#colour = colour));
    this.#name.placeholder = number ? talkerName([number, {}]) : "New talker";
    this.#name.readOnly = !may("operate") && !may("archive");
    this.#name.title = `stream ${stream}`;
    this.#field.show(name ?? "");
    const served = nodes.length ? `nodes ${nodes.join(" ")}` : "no node left";
    say(this.row.querySelector("small"), [channel && `ch ${channel}`, served].filter(Boolean).join(" · "));
    for (const button of this.row.querySelectorAll("[data-hear]")) button.ariaPressed = button.dataset.hear === hearing;
  }

  add({ captured_at: at, samples, degraded, lost }, db) {
    this.#frames.push({ at, seconds: samples / 16000, db, mark: lost ? RED : degraded && AMBER });
    while (this.#frames[0].at < at - SHOWN_S) this.#frames.shift();
  }

  caption(finished, draft) {
    const said = finished.join(" ").slice(-CAPTION_CHARACTERS);
    this.row.querySelector(".caption").replaceChildren(element("i", said), element("span", ` ${draft}`));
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
