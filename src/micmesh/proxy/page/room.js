// One room: its figures, its nodes, and a lane for each talker.

import { escaped, follow, followFrames, order } from "./api.js";
import { keyed, showList } from "./controls.js";
import { CaptionFeed } from "./feed.js";
import { may } from "./frame.js";
import { Lane, levelDb, loudness } from "./lane.js";
import { NodeMap } from "./map.js";
import { MeetingBar } from "./meeting.js";
import {
  colourOf, fromTemplate, measure, nodesHeard, notify, planIdOf, say, shortNames, showFigures, showTroubles, stateOf, withMeeting,
} from "./parts.js";
import { Player } from "./player.js";

const DRAW_MS = 64;
const HALF_FRAME_S = 0.032;
const FAULT_S = 10;
const LOUDEST_FADES_DB = 0.002; // a frame
const PLAYED_AT_DB = 74; // the loudest frame's level, where full scale is 90
const MOST_GAIN_DB = 36;

export class RoomView {
  #lanes = new Map(); // by plan id, so that a takeover changes nothing on the screen
  #feed = new CaptionFeed();
  #chosen = null;
  #hearing = null; // { planId, kind: "clean", playedAt } or { planId, node, kind: "raw", stop }
  #hasTalkers = false; // so frames are due
  #loudestDb = 30;
  #newest = { at: 0, seen: 0 };
  #find; #room; #path; #map; #bar; #meeting; #status; #lab; #player; #stopLive; #stopCaptions; #drawing;

  constructor(main, room) {
    main.append(fromTemplate("room"));
    this.#find = (selector) => main.querySelector(selector);
    this.#room = room;
    this.#path = `rooms/${encodeURIComponent(room)}`;
    this.#map = new NodeMap(this.#find(".map"), (node) => this.#choose(node));
    this.#bar = new MeetingBar(this.#find(".meeting"), room);
    this.#stopLive = followFrames(`${this.#path}/live`, (frame) => this.#receive(frame), () => this.#hasTalkers);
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
    const [status, meeting] = [rooms.find(({ room }) => room === this.#room), meetings[this.#room]];
    if (meeting?.id !== this.#meeting?.id || meeting?.state === "closed") this.#stopHearing();
    this.#bar.update((this.#meeting = meeting), status);
    this.#hasTalkers = stateOf(meeting, status) === "open" && status.streams.length > 0;
    showTroubles(document.getElementById("troubles"), withMeeting(status, meeting));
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

  forget() {
    this.#bar.forget();
  }

  close() {
    clearInterval(this.#drawing);
    this.#stopLive();
    this.#bar.close();
    this.#stopCaptions?.();
    this.#stopHearing();
    this.#player?.close();
  }

  #refresh() {
    const status = this.#status;
    this.#map.update(status, this.#chosen);
    this.#showChosen();
    this.#showLanes();
    this.#find(".lab-bar").hidden = !this.#lab;
  }

  #showChosen() {
    const { nodes, streams, coordinator } = this.#status;
    const node = nodes.find((entry) => entry.node === this.#chosen);
    const sends = streams.some((group) => group.nodes.includes(this.#chosen));
    const facts = node && [
      node.name,
      node.off ? "marked as off" : !node.alive ? "not heard" : streams.some(({ head }) => head === node.node) ? "head" : sends ? "member" : "spare",
      node.node === coordinator && "coordinator",
      node.faulty && `faulty microphone (${node.fault})`,
      node.desk && "mixing desk",
      `drift ${node.drift_ppm} ppm`,
    ];
    say(this.#find(".node-facts"), facts?.filter(Boolean).join(" · ") ?? "Choose a node to inspect it.");
    const listening = this.#hearing?.node === this.#chosen;
    Object.assign(this.#find("[data-do=listen-node]"), { hidden: !sends && !listening, ariaPressed: listening });
    this.#find("[data-do=kill]").hidden = !(this.#lab && node?.alive);
  }

  // In the order of the talkers' numbers, which is the same on every page and after a reload.
  #showLanes() {
    const [status, meeting, list] = [this.#status, this.#meeting, this.#find(".lanes")];
    const talkerOf = (planId) => Object.entries(meeting.talkers).find(([, { streams }]) => streams.map(planIdOf).includes(planId));
    const groups = (meeting && meeting.state !== "closed" ? status.streams : [])
      .map((group) => ({ ...group, meetingId: meeting.id, planId: planIdOf(group.stream), talker: talkerOf(planIdOf(group.stream)) }))
      .sort((a, b) => (a.talker?.[0] ?? Infinity) - (b.talker?.[0] ?? Infinity) || a.planId - b.planId);
    if (this.#hearing?.planId && !groups.some(({ planId }) => planId === this.#hearing.planId)) this.#stopHearing();
    const labels = shortNames(status.nodes);
    this.#lanes.clear();
    showList(list, keyed(groups, (it) => `${it.meetingId} ${it.planId}`), () => this.#makeLane(), ({ lane }, { stream, nodes, planId, talker }) => {
      const hearing = this.#hearing?.planId === planId && this.#hearing.kind;
      lane.update({ colour: colourOf(status, stream), talker, nodes: nodes.map((node) => labels.get(node)), stream, hearing });
      this.#lanes.set(planId, lane);
    });
    for (const row of list.children) row.classList.toggle("over", this.#lanes.get(row.item.planId) !== row.lane);
    this.#find(".empty").hidden = list.children.length > 0;
  }

  #makeLane() {
    const lane = new Lane(
      (name) => this.#name(lane.row.item, name),
      (kind) => this.#hear({ kind, planId: lane.row.item.planId, node: kind === "raw" ? lane.row.item.nodes[0] : undefined }),
    );
    return Object.assign(lane.row, { lane });
  }

  #receive(event) {
    const db = levelDb(event.pcm);
    this.#loudestDb = Math.max(db, this.#loudestDb - (db > 0 ? LOUDEST_FADES_DB : 0));
    if (event.captured_at > this.#newest.at) this.#newest = { at: event.captured_at, seen: performance.now() };
    const [planId, hearing] = [planIdOf(event.stream), this.#hearing];
    this.#lanes.get(planId)?.add(event, db);
    this.#map.glow(event.stream, loudness(db, this.#loudestDb));
    // A takeover repeats up to a second, which has been played already.
    if (hearing?.kind !== "clean" || hearing.planId !== planId || event.captured_at < hearing.playedAt + HALF_FRAME_S) return;
    hearing.playedAt = event.captured_at;
    this.#play(event.pcm);
  }

  #draw() {
    // The room's clock and not this machine's, which may be set differently.
    const now = this.#newest.at + (performance.now() - this.#newest.seen) / 1000;
    if (!document.hidden) for (const lane of this.#lanes.values()) lane.draw(now, this.#loudestDb);
  }

  #play(pcm) {
    this.#player.play(pcm, 10 ** (Math.min(PLAYED_AT_DB - this.#loudestDb, MOST_GAIN_DB) / 20));
  }

  // Sound plays only while its pressed button is on the screen, and only in the meeting in which that was pressed.
  #stopHearing() {
    this.#hearing?.stop?.();
    this.#hearing = null;
  }

  #hear(wish) {
    const was = this.#hearing;
    this.#stopHearing();
    this.#player ??= new Player();
    const again = was?.kind === wish.kind && (wish.planId ? was.planId === wish.planId : was.node === wish.node);
    this.#hearing = again ? null : wish;
    if (!again && wish.kind === "raw") {
      wish.stop = follow(`${this.#path}/nodes/${wish.node}/pcm`, (data) => this.#play(new Int16Array(data)));
    }
    this.#refresh();
  }

  #choose(node) {
    if (!this.#hearing?.planId && node !== this.#chosen) this.#stopHearing();
    this.#chosen = node;
    this.#refresh();
  }

  #toggleCaptions() {
    const on = !this.#stopCaptions;
    this.#stopCaptions?.();
    for (const lane of this.#lanes.values()) lane.caption([], ""); // no erasure could reach them
    this.#stopCaptions = on ? follow(`${this.#path}/captions`, (text) => (this.#feed.apply(text), this.#caption())) : null;
    this.#find("[data-do=captions]").ariaPressed = on;
    sessionStorage.captions = on ? "on" : "off";
  }

  #caption() {
    for (const [planId, lane] of this.#lanes) {
      // A lane has its talker's name, so it shows no words that may be anybody's.
      const finished = this.#feed.lines.filter((line) => planIdOf(line[0]) === planId && !line[3]).map((line) => line[2]);
      const draft = [...this.#feed.drafts].findLast(([stream]) => planIdOf(stream) === planId);
      lane.caption(finished, draft?.[1] ?? "");
    }
  }

  // The stream or its meeting may have ended while the name was being typed.
  async #name({ meetingId, stream }, name) {
    const meeting = await order(this.#path + escaped`/meetings/${meetingId}/talkers/${stream}`, "PATCH", { name });
    if (meeting.id === this.#meeting?.id) this.#meeting = meeting;
  }

  #strike(fault, told) {
    order("lab/faults", "POST", { ...fault, room: this.#room, for_s: FAULT_S }).then(
      () => notify(`${told} for ${FAULT_S} s.`),
      (error) => notify(error.message),
    );
  }
}
