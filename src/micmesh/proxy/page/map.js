// A room's nodes, placed by their measured coherence and coloured by group.

import { colourOf, shortNames } from "./parts.js";

const APART = 12.5;
const EDGE = 102;

function shape(tag, attributes = {}) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  return made;
}

// The map has no unit, so each axis is stretched to fill the picture.
function fit(values) {
  const [low, high] = [Math.min(...values), Math.max(...values)];
  return (value) => (0.9 * EDGE * (2 * value - low - high)) / Math.max(high - low, EDGE);
}

// Nodes that hear alike land on one spot, so nudge them apart until each can be seen and clicked.
function spread(nodes) {
  const [across, down] = ["x", "y"].map((axis) => fit(nodes.map((node) => node[axis])));
  const points = nodes.map(({ node, x, y }) => ({ x: across(x) + Math.cos(2.4 * node), y: down(y) + Math.sin(2.4 * node) }));
  for (let round = 0; round < 40; round++) {
    for (const a of points) {
      for (const b of points) {
        const [dx, dy] = [a.x - b.x, a.y - b.y];
        const distance = Math.sqrt(dx * dx + dy * dy);
        if (!distance || distance >= APART) continue;
        const push = (APART - distance) / distance / 2;
        [a.x, a.y, b.x, b.y] = [a.x + dx * push, a.y + dy * push, b.x - dx * push, b.y - dy * push];
      }
      for (const axis of "xy") a[axis] = Math.max(-EDGE, Math.min(EDGE, a[axis]));
    }
  }
  return new Map(nodes.map(({ node }, index) => [node, points[index]]));
}

export class NodeMap {
  #groups = shape("g");
  #nodes = shape("g");
  #dots = new Map();
  #halos = new Map();
  #onChoose;

  constructor(svg, onChoose = null) {
    svg.append(this.#groups, this.#nodes);
    this.#onChoose = onChoose;
  }

  update(status, chosen = null) {
    const [places, labels] = [spread(status.nodes), shortNames(status.nodes)];
    this.#halos.clear();
    this.#groups.replaceChildren(...status.streams.map((group) => this.#drawGroup(status, group, places)));
    for (const { node, name, alive, faulty } of status.nodes) {
      const dot = this.#dotOf(node);
      dot.lastChild.textContent = labels.get(node);
      if (this.#onChoose) dot.setAttribute("aria-label", name);
      const group = status.streams.find(({ nodes }) => nodes.includes(node));
      const head = status.streams.some((stream) => stream.head === node);
      const states = { member: group, head, faulty, silent: !alive, chosen: node === chosen };
      dot.setAttribute("class", ["node", ...Object.keys(states).filter((state) => states[state])].join(" "));
      dot.style.setProperty("--colour", group ? colourOf(status, group.stream) : "");
      dot.style.translate = `${places.get(node).x}px ${places.get(node).y}px`;
    }
  }

  glow(stream, level) {
    this.#halos.get(stream)?.style.setProperty("--level", level.toFixed(1));
  }

  #drawGroup(status, { stream, nodes }, places) {
    const points = nodes.map((node) => places.get(node)).filter(Boolean);
    const drawn = shape("g");
    drawn.style.setProperty("--colour", colourOf(status, stream));
    if (!points.length) return drawn;
    const [first] = points;
    const spokes = points.map(({ x, y }) => `M${first.x} ${first.y}L${x} ${y}z`).join("");
    this.#halos.set(stream, drawn.appendChild(shape("path", { class: "halo", d: spokes, "stroke-linecap": "round" })));
    drawn.append(...points.map(({ x, y }) => shape("line", { x1: first.x, y1: first.y, x2: x, y2: y })));
    return drawn;
  }

  #dotOf(node) {
    if (!this.#dots.has(node)) {
      const dot = shape("g", this.#onChoose ? { tabindex: 0, role: "button" } : {});
      dot.append(shape("circle", { r: 4.6 }), shape("text"));
      dot.onclick = () => this.#onChoose?.(node);
      dot.addEventListener("keydown", (event) => {
        if (event.key !== "Enter" && event.key !== " ") return;
        event.preventDefault();
        dot.onclick();
      });
      this.#dots.set(node, this.#nodes.appendChild(dot));
    }
    return this.#dots.get(node);
  }
}
