// A phone's microphone, with the browser's processing turned off. Its channels are mixed, since any may be empty.

const PROCESSING = ["echoCancellation", "noiseSuppression", "autoGainControl", "voiceIsolation"];
const LEAST_GAP_S = 0.1; // a block's timestamp is too uneven to show a shorter one

// Browsers say which microphone is built in only by its name. Apple translates all of that but the model.
// A Mac also lists the iPhone in its owner's pocket, and has no touch screen.
const BUILT_IN = /macbook|built-?in|internal|integrated|speakerphone/i, APPLE_HANDHELD = /iphone|ipad/i;
const isBuiltIn = (label) => BUILT_IN.test(label) || (navigator.maxTouchPoints > 1 && APPLE_HANDHELD.test(label));

async function open(constraints) {
  const unprocessed = Object.fromEntries(PROCESSING.map((it) => [it, false]));
  const stream = await navigator.mediaDevices.getUserMedia({ audio: { ...unprocessed, ...constraints } });
  return stream.getAudioTracks()[0];
}

// Left to itself, a phone may take the earbuds in its owner's ears. Names are shown only once a microphone is open.
export async function openMicrophone() {
  if (navigator.audioSession) navigator.audioSession.type = "play-and-record";
  const chosen = await open({});
  const devices = await navigator.mediaDevices.enumerateDevices();
  const builtIn = devices.find(({ kind, label }) => kind === "audioinput" && isBuiltIn(label));
  if (!builtIn) return chosen;
  chosen.stop(); // a phone opens only one at a time
  return open({ deviceId: { exact: builtIn.deviceId } }).catch(() => open({}));
}

export const isProcessed = (track) => PROCESSING.some((it) => track.getSettings()[it]);

// Calls `begin` with the rate whenever the count of samples starts anew, and `take` with each block and the number of
// samples that were lost before it. It goes on until the `signal`.
export const capture = (...all) => (window.MediaStreamTrackProcessor ? byTrack : byWorklet)(...all);

// This gives the microphone's own blocks, but only Chromium has it.
async function byTrack(track, begin, take, signal) {
  let rate, dueS;
  function write(block) {
    const samples = new Float32Array(block.numberOfFrames), atS = block.timestamp / 1e6;
    if (rate !== block.sampleRate) begin((rate = block.sampleRate)), (dueS = atS);
    const channel = new Float32Array(samples.length), channels = block.numberOfChannels;
    for (let planeIndex = 0; planeIndex < channels; planeIndex++) {
      block.copyTo(channel, { planeIndex, format: "f32-planar" });
      channel.forEach((it, at) => (samples[at] += it / channels));
    }
    block.close();
    const lostBlocks = atS > dueS + LEAST_GAP_S ? Math.round(((atS - dueS) * rate) / samples.length) : 0;
    dueS = atS + samples.length / rate;
    take(samples, lostBlocks * samples.length);
  }
  await new MediaStreamTrackProcessor({ track, maxBufferSize: 500 }).readable.pipeTo(new WritableStream({ write }), { signal });
}

// This runs on the loudspeaker's clock, and a browser may drop or make up blocks to follow that.
async function byWorklet(track, begin, take, signal) {
  const context = new AudioContext();
  signal.addEventListener("abort", () => context.close());
  await context.audioWorklet.addModule("/page/phone-tap.js");
  const tap = new AudioWorkletNode(context, "tap");
  context.onstatechange = () => begin(context.sampleRate); // as after a telephone call
  begin(context.sampleRate);
  tap.port.onmessage = ({ data }) => take(data, 0);
  context.createMediaStreamSource(new MediaStream([track])).connect(tap).connect(context.destination);
  for (const event of ["visibilitychange", "click"]) document.addEventListener(event, () => context.resume(), { signal });
  await context.resume();
}
