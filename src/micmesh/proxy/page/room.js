// One room: its figures, its nodes, and a lane for each talker.

import { ask, follow, parseEvent } from "./api.js";
import { CaptionFeed } from "./feed.js";
import { may } from "./frame.js";
import { Lane, levelDb, loudness } from "./lane.js";
import { NodeMap } from "./map.js";
import { MeetingBar } from "./meeting.js";
import { colourOf, fromTemplate, measure, nodesHeard, notify, shortNames, showFigures, showTroubles } from "./parts.js";
import { Player } from "./player.js";

const DRAW_MS = 64;
const FAULT_S = 10;
const LOUDEST_FADES_DB = 0.002; // a frame
const PLAYED_AT_DB = 74; // the loudest frame's level, where full scale is 90
const MOST_GAIN_DB = 36;

export class RoomView {
  #lanes = new Map();
  #feed = new CaptionFeed();
  #chosen = null;
  #hearing = null; // { stream, kind: "clean" } or { stream, node, kind: "raw", stop }
  #loudestDb = 30;
  #newest = { at: 0, seen: 0 };
  #find; #room; #path; #map; #bar; #meeting; #status; #lab; #player; #stopLive; #stopCaptions; #drawing;

  constructor(main, room) {
    main.append(fromTemplate("room"));
    this.#find = (selector) => main.querySelector(selector);
    this.#room = room;
    this.#path = `rooms/${encodeURIComponent(room)}`;
    this.#map = new NodeMap(this.#find(".map"), (node) => this.#choose(node));
    this.#bar = new MeetingBar(this.#find(".meeting"), this.#path);
    this.#stopLive = follow(`${this.#path}/live`, (data) => this.#receive(parseEvent(data)));
    this.#drawing = setInterval(() => this.#draw(), DRAW_MS);
    const actions = {
      "listen-node": () => this.#hear({ kind: "raw", node: this.#chosen }),
      kill: () => this.#strike({ do: "kill", target: this.#chosen }, `Node ${this.#chosen} is dead`),
      "kill-head": () => this.#strike({ do: "kill", target: "head" }, "The loudest talker's head is dead"),
      split: () => this.#strike({ do: "partition", target: "half" }, "Half of the room is cut off"),
      captions: () => this.#toggleCaptions(),
    };
    for (const [name, action] of Object.entries(actions)) this.#find(`[data-do=${name}]`).onclick = action;
    if (sessionStorage.captions !== "off" && (may("audio") || may("operate"))) this.#toggleCaptions();
  }

  update({ rooms, meetings, lab }) {
    this.#bar.update((this.#meeting = meetings[this.#room]));
    const status = rooms.find(({ room }) => room === this.#room);
    showTroubles(document.getElementById("troubles"), status);
    showFigures(this.#find(".figures"), {
      talkers: status.reachable ? status.streams.length : "–",
      "nodes heard": nodesHeard(status),
      "delay, median": measure(status.delay_p50_ms, "ms"),
      "delay, 99th percentile": measure(status.delay_p99_ms, "ms"),
      degraded: measure(status.degraded_share, "%", 100, 1),
      "airtime of nodes": measure(status.air_kbps, "Mbps", 0.001, 2),
      "widest drift": measure(status.nodes.length ? Math.max(...status.nodes.map((n) => Math.abs(n.drift_ppm))) : null, "ppm"),
      "not yet saved": measure(status.reachable ? status.unsaved_s : null, "s", 1, 1),
    });
    this.#lab = lab;
    // While a gateway is away or catching up, what was last known stays on the screen.
    if (status.epoch !== null || !this.#status) this.#status = status;
    this.#refresh();
  }

  close() {
    clearInterval(this.#drawing);
    this.#stopLive();
    this.#stopCaptions?.();
    this.#hearing?.stop?.();
    this.#player?.close();
  }

  #refresh() {
    const status = this.#status;
    this.#map.update(status, this.#chosen);
    this.#showChosen();
    for (const [stream, lane] of this.#lanes) {
      if (status.streams.some((group) => group.stream === stream)) continue;
      lane.item.remove();
      this.#lanes.delete(stream);
    }
    const labels = shortNames(status.nodes);
    for (const { stream, nodes: numbers } of status.streams) {
      const nodes = numbers.map((node) => labels.get(node));
      const hearing = this.#hearing?.stream === stream && this.#hearing.kind;
      const talker = Object.entries(this.#meeting?.talkers ?? {}).find(([, { streams }]) => streams.includes(stream));
      this.#laneOf(stream).update({ colour: colourOf(status, stream), talker: talker ?? ["", {}], nodes, stream, hearing });
    }
    this.#find(".empty").hidden = this.#lanes.size > 0;
    this.#find(".lab-bar").hidden = !this.#lab;
  }

  #showChosen() {
    const { nodes, streams, coordinator } = this.#status;
    const node = nodes.find((entry) => entry.node === this.#chosen);
    const sends = streams.some((group) => group.nodes.includes(this.#chosen));
    const facts = node && [
      node.name,
      !node.alive ? "not heard" : streams.some(({ head }) => head === node.node) ? "head" : sends ? "member" : "spare",
      node.node === coordinator && "coordinator",
      node.faulty && "faulty microphone",
      `drift ${node.drift_ppm} ppm`,
    ];
    this.#find(".node-facts").textContent = facts?.filter(Boolean).join(" · ") ?? "Click a node to inspect it.";
    const listening = this.#hearing?.node === this.#chosen;
    Object.assign(this.#find("[data-do=listen-node]"), { hidden: !sends && !listening, ariaPressed: listening });
    this.#find("[data-do=kill]").hidden = !(this.#lab && node?.alive);
  }

  #laneOf(stream) {
    if (!this.#lanes.has(stream)) {
      const reference = () => this.#status.streams.find((group) => group.stream === stream).nodes[0];
      const lane = new Lane(
        (change) => this.#changeTalker(stream, change),
        (kind) => this.#hear({ kind, stream, node: kind === "raw" ? reference() : undefined }),
      );
      this.#lanes.set(stream, lane);
      this.#find(".lanes").append(lane.item);
    }
    return this.#lanes.get(stream);
  }

  #receive(event) {
    if (event.type !== "frame") return;
    const db = levelDb(event.pcm);
    this.#loudestDb = Math.max(db, this.#loudestDb - (db > 0 ? LOUDEST_FADES_DB : 0));
    if (event.captured_at > this.#newest.at) this.#newest = { at: event.captured_at, seen: performance.now() };
    this.#lanes.get(event.stream)?.add(event, db);
    this.#map.glow(event.stream, loudness(db, this.#loudestDb));
    if (this.#hearing?.kind === "clean" && this.#hearing.stream === event.stream) this.#play(event.pcm);
  }

  #draw() {
    // The room's clock and not this machine's, which may be set differently.
    const now = this.#newest.at + (performance.now() - this.#newest.seen) / 1000;
    if (!document.hidden) for (const lane of this.#lanes.values()) lane.draw(now, this.#loudestDb);
  }

  #play(pcm) {
    this.#player.play(pcm, 10 ** (Math.min(PLAYED_AT_DB - this.#loudestDb, MOST_GAIN_DB) / 20));
  }

  #hear(wish) {
    const was = this.#hearing;
    was?.stop?.();
    this.#player ??= new Player();
    const again = was?.kind === wish.kind && (wish.stream ? was.stream === wish.stream : was.node === wish.node);
    this.#hearing = again ? null : wish;
    if (!again && wish.kind === "raw") {
      wish.stop = follow(`${this.#path}/nodes/${wish.node}/pcm`, (data) => this.#play(new Int16Array(data)));
    }
    this.#refresh();
  }

  #choose(node) {
    this.#chosen = node;
    this.#refresh();
  }

  #toggleCaptions() {
    const on = !this.#stopCaptions;
    this.#stopCaptions?.();
    this.#stopCaptions = on ? follow(`${this.#path}/captions`, (text) => this.#caption(this.#feed.apply(text))) : null;
    this.#find("[data-do=captions]").ariaPressed = on;
    sessionStorage.captions = on ? "on" : "off";
  }

  #caption({ lines, reset }) {
    for (const [stream, lane] of this.#lanes) {
      const finished = lines.filter((line) => line[0] === stream).map((line) => line[2]);
      lane.caption(finished, this.#feed.drafts.get(stream) ?? "", reset);
    }
  }

  #changeTalker(stream, change) {
    ask(`${this.#path}/meetings/current/talkers/${stream}`, "PATCH", change).then(
      (meeting) => ((this.#meeting = meeting), this.#refresh()),
      (error) => notify(error.message),
    );
  }

  #strike(fault, told) {
    ask("lab/faults", "POST", { ...fault, room: this.#room, for_s: FAULT_S }).then(
      () => notify(`${told} for ${FAULT_S} s.`),
      (error) => notify(error.message),
    );
  }
}
