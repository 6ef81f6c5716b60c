// A device's side of the bridge's protocol, as in micmesh/phones/sender.py.

export const STATES = ["listening", "stopped", "starting", "refused", "dismissed"];
const KEPT_S = 120, REPORT_EVERY_S = 0.2, PROMPTLY_EVERY_S = 0.015, STALL_S = 0.3, CAUGHT_UP_S = 0.2, MOST_SAMPLES = 640;
const SPEED = 4, MOST_SAMPLES_A_SECOND = 128000, BURST_S = 2, AN_ORDER_S = 0.25;
const LOST = -32768; // stands for a sample that was never captured, so none that was has this value

function encode(kind, numbers, samples = []) {
  const head = 1 + 8 * numbers.length, view = new DataView(new ArrayBuffer(head + 2 * samples.length));
  view.setUint8(0, kind.charCodeAt());
  numbers.forEach((it, at) => view.setBigUint64(1 + 8 * at, BigInt(it), true));
  samples.forEach((it, at) => view.setInt16(head + 2 * at, it, true));
  return view.buffer;
}

export class Sender {
  #run = crypto.getRandomValues(new BigUint64Array(1))[0];
  #challenge = 0n;
  #position = 0;
  #sent = 0;
  #start = 0; // it may send the samples from this one up to #stop
  #stop = 0;
  #floor = 0; // while that window is shut, the least start of the next; otherwise null
  #isAdrift = true; // it has not been answered since it began, or since its date was set back
  #stall = null; // the position and the time, until its next report
  #resumedAtS = 0; // when the first block after that began
  #allowance = 0; // of samples
  #reported = 0;
  #busyUntil = 0;
  #capturedAtS = -Infinity;
  #reportAtS = -Infinity;
  #rate;
  #ring;
  #send;

  constructor(rate, send) {
    [this.#rate, this.#send, this.#ring] = [rate, send, new Int16Array(KEPT_S * rate)];
  }

  // After a stall the count is behind the present, so it makes no report until that has caught up.
  // If it does not, samples have been lost. The count then skips them, so that all the others keep their dates.
  capture(samples, lost, nowS) {
    if (Math.abs(nowS - this.#capturedAtS) > STALL_S) {
      [this.#stall, this.#reportAtS] = [this.#stall ?? [this.#position, this.#capturedAtS], nowS + STALL_S];
      this.#resumedAtS = nowS - samples.length / this.#rate;
      if (nowS < this.#capturedAtS) this.#giveUp();
    }
    if (lost) this.#skip(lost, 0, 0);
    this.#capturedAtS = nowS;
    for (const it of samples) this.#ring[this.#position++ % this.#ring.length] = Math.max(LOST + 1, Math.min(32767, Math.round(32768 * it)));
    this.#allowance = Math.min(this.#allowance + samples.length * Math.min(SPEED, MOST_SAMPLES_A_SECOND / this.#rate), BURST_S * this.#rate);
    if (this.#stall) {
      if (nowS < this.#reportAtS) return;
      const [position, atS] = this.#stall;
      this.#stall = null;
      const counted = this.#position - position;
      if (atS > -Infinity && nowS - atS > counted / this.#rate + CAUGHT_UP_S) {
        const fresh = Math.min(Math.round((nowS - this.#resumedAtS) * this.#rate), counted);
        this.#skip(Math.round((nowS - atS) * this.#rate) - counted, counted, fresh);
      }
    }
    const isAnswered = this.#position < this.#busyUntil;
    const isDue = isAnswered && this.#position >= this.#reported + PROMPTLY_EVERY_S * this.#rate;
    if (!isDue && nowS < this.#reportAtS) return;
    [this.#reported, this.#reportAtS] = [this.#position, nowS + REPORT_EVERY_S];
    this.#send(encode("R", [this.#run, this.#rate, this.#position, this.#challenge]));
  }

  // The date was set back, so nothing shows whether samples were lost. Nobody could date those that are kept.
  #giveUp() {
    this.#stall = [this.#position, -Infinity];
    [this.#floor, this.#stop, this.#busyUntil, this.#reported, this.#isAdrift] = [this.#position, 0, 0, 0, true];
  }

  // Of the samples `counted` since the stall, only the last `fresh` ones are surely from after those `lost`.
  #skip(lost, counted, fresh) {
    const ring = this.#ring, kept = Math.min(fresh, ring.length);
    const after = new Int16Array(kept).map((_, index) => ring[(this.#position - kept + index) % ring.length]);
    this.#position += lost;
    for (let back = Math.min(lost + counted, ring.length); back > 0; back--) {
      ring[(this.#position - back) % ring.length] = back > kept ? LOST : after[kept - back];
    }
  }

  // Gives the first of those samples that is lost, or that is not. If none is, it gives their end.
  #find(first, stop, isLost) {
    while (first < stop && (this.#ring[first % this.#ring.length] === LOST) !== isLost) first++;
    return first;
  }

  // Gives the state and the text of an order.
  receive(message) {
    const view = new DataView(message), number = (at) => view.getBigUint64(1 + 8 * at, true);
    if (number(0) !== this.#run) return;
    if (view.getUint8(0) === "A".charCodeAt()) return this.#sendSound(Number(number(1)), Math.min(Number(number(2)), this.#sent));
    const [state, start, answers] = [STATES[number(1)], Number(number(2)), Number(number(3))];
    this.#challenge = number(4);
    if (this.#floor !== null && state === "listening" && answers > this.#floor) [this.#start, this.#floor] = [Math.max(this.#start, this.#floor), null];
    if (this.#floor === null) [this.#start, this.#stop] = [Math.max(this.#start, start), Math.max(this.#stop, Math.min(answers, this.#position))];
    if (state !== "listening" && (state !== "starting" || this.#isAdrift)) this.#floor = this.#position;
    this.#isAdrift &&= !this.#reported;
    if (answers) this.#sendNextSound();
    else this.#sent = 0; // the bridge is new, and the last one had not released what is in the window
    return { state, text: new TextDecoder().decode(message.slice(41)) };
  }

  #sendNextSound() {
    const first = this.#find(Math.max(this.#sent, this.#start, this.#position - this.#ring.length), this.#stop, false);
    const count = Math.max(Math.floor(Math.min(this.#stop - first, this.#allowance, AN_ORDER_S * this.#rate)), 0);
    [this.#sent, this.#allowance] = [first + count, this.#allowance - count];
    if (count || this.#floor === null) this.#busyUntil = this.#position + this.#rate;
    this.#sendSound(first, this.#sent);
  }

  #sendSound(first, stop) {
    const ring = this.#ring, last = Math.min(stop, this.#stop);
    let at = Math.max(first, this.#start, this.#position - ring.length);
    while ((at = this.#find(at, last, false)) < last) {
      const end = this.#find(at, Math.min(at + MOST_SAMPLES, last), true);
      this.#send(encode("S", [this.#run, at], new Int16Array(end - at).map((_, index) => ring[(at + index) % ring.length])));
      at = end;
    }
  }
}
