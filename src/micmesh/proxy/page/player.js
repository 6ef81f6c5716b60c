// Plays 16 kHz PCM as it comes.

const RATE_HZ = 16000;
const CUSHION_S = 0.12;
const MOST_AHEAD_S = 0.8;

export class Player {
  #context = new AudioContext({ sampleRate: RATE_HZ });
  #volume = new GainNode(this.#context);
  #nextAt = 0;

  constructor() {
    const limiter = new DynamicsCompressorNode(this.#context, { threshold: -3, knee: 0, ratio: 20 });
    this.#volume.connect(limiter).connect(this.#context.destination);
  }

  // The gain is the caller's, and the same for clean and raw sound, so that switching compares like with like.
  play(pcm, gain) {
    const now = this.#context.currentTime;
    if (this.#nextAt > now + MOST_AHEAD_S) return;
    if (this.#nextAt < now) this.#nextAt = Math.round((now + CUSHION_S) * RATE_HZ) / RATE_HZ;
    const buffer = new AudioBuffer({ length: pcm.length, sampleRate: RATE_HZ });
    buffer.copyToChannel(Float32Array.from(pcm, (sample) => sample / 32768), 0);
    const source = new AudioBufferSourceNode(this.#context, { buffer });
    this.#volume.gain.setTargetAtTime(gain, now, 0.1);
    source.connect(this.#volume);
    source.start(this.#nextAt);
    this.#nextAt += buffer.duration;
  }

  close() {
    this.#context.close();
  }
}
