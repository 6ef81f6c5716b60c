// An AudioWorklet that hands the page its input, some 10 ms at a time.

const BLOCK = 128;

class Tap extends AudioWorkletProcessor {
  #held = new Float32Array(BLOCK * Math.max(1, Math.round(sampleRate / 100 / BLOCK)));
  #count = 0;

  process([[samples = new Float32Array(BLOCK)]]) {
    this.#held.set(samples, this.#count);
    this.#count = (this.#count + BLOCK) % this.#held.length;
    if (!this.#count) this.port.postMessage(this.#held);
    return true;
  }
}

registerProcessor("tap", Tap);
