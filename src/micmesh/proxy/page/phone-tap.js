// An AudioWorklet that hands the page its input, some 10 ms at a time.

const BLOCK = 128;

class Tap extends AudioWorkletProcessor {
  #held = new Float32Array(BLOCK * Math.max(1, Math.round(sampleRate / 100 / BLOCK)));
  #count = 0;

  process([channels]) {
    this.#held.fill(0, this.#count, this.#count + BLOCK);
    for (const channel of channels) channel.forEach((it, at) => (this.#held[this.#count + at] += it / channels.length));
    this.#count = (this.#count + BLOCK) % this.#held.length;
    if (!this.#count) this.port.postMessage(this.#held);
    return true;
  }
}

registerProcessor("tap", Tap);
