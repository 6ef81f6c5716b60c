// The page by which a phone lends its microphone to a room. Its address is /#join=SECRET.

import { capture, isProcessed, openMicrophone } from "./phone-capture.js";
import { PostedSocket } from "./phone-posts.js";
import { Sender } from "./phone-sender.js";

const RETRY_MS = 1000, ANSWER_WITHIN_MS = 3000, CONNECT_WITHIN_MS = 10000, LEVEL_EVERY_MS = 200;
const LENDING = "lending"; // each tab that has the microphone shares a lock of this name
const HEADLINES = {
  off: "Your microphone is off.",
  elsewhere: "Another tab is lending this phone’s microphone.",
  asking: "Allow this page to use the microphone.",
  starting: "Joining the room. No sound is sent yet.",
  lost: "Not connected. If the room is listening, this sound may be sent later.",
  stopped: "The room is not listening. No sound is sent.",
  listening: "The room is listening.",
  refused: "The room cannot use this phone.",
};
const NO_MICROPHONE = {
  NotAllowedError: "The browser was not allowed to use the microphone. Allow it in this site’s settings, and try again.",
  NotFoundError: "This device has no microphone.",
  NotReadableError: "Another app is using the microphone.",
};

const [main, form, meter, lent] = ["main", "form", "meter", "#lent"].map((it) => document.querySelector(it));
let lending, sender, socket; // `lending` is an AbortController
let peak = 0, levelAt = 0;
const otherTabs = new BroadcastChannel(LENDING); // a message says that Stop was pressed

const pause = () => new Promise((due) => setTimeout(due, RETRY_MS));

function say(id, text) {
  const part = document.getElementById(id);
  if (part.textContent !== text) part.textContent = text;
}

function show(state, reason = "") {
  say("reason", reason && `${reason[0].toUpperCase()}${reason.slice(1).replace(/\.?$/, ".")}`);
  showHeadline(state);
}

function showHeadline(state) {
  if (state === main.dataset.state) return;
  say("state", HEADLINES[(main.dataset.state = state)]);
  form.hidden = state !== "off";
  lent.hidden = !form.hidden;
  meter.hidden = !form.hidden || state === "elsewhere";
}

function stop(reason) {
  delete sessionStorage.isLending;
  lending?.abort();
  show("off", reason);
}

// A tab that lends nothing must not say that the microphone is off while another has it.
async function followOtherTabs() {
  while (navigator.locks) {
    const { held } = await navigator.locks.query();
    const state = held.some(({ name }) => name === LENDING) ? "elsewhere" : "off";
    if (["off", "elsewhere"].includes(main.dataset.state)) showHeadline(state);
    await new Promise((due) => setTimeout(due, LEVEL_EVERY_MS));
  }
}

function begin(rate) {
  sender = new Sender(rate, (message) => socket?.readyState === WebSocket.OPEN && socket.send(message));
}

// It goes by the date, since no other clock is sure to run while a phone sleeps.
function take(samples, lost) {
  sender.capture(samples, lost, Date.now() / 1000);
  for (const it of samples) peak = Math.max(peak, Math.abs(it));
  if (Math.abs(Date.now() - levelAt) < LEVEL_EVERY_MS) return;
  [meter.value, peak, levelAt] = [20 * Math.log10(peak + 1e-9), 0, Date.now()];
}

async function stayAwake(track, signal) {
  const lock = await navigator.wakeLock?.request("screen").catch(() => {});
  signal.addEventListener("abort", () => lock?.release());
  const advice = [
    !lock && "This browser cannot keep the screen on, so do not let it lock.",
    isProcessed(track) && "This browser would not turn its noise suppression off, so the room may leave it out.",
  ];
  say("advice", advice.filter(Boolean).join(" "));
}

// Gives this phone's token, or nothing if the room has refused it.
async function join(signal) {
  const invitation = encodeURIComponent(new URLSearchParams(location.hash.slice(1)).get("join"));
  const body = JSON.stringify({ name: form.called.value, token: localStorage.token });
  const request = { method: "POST", headers: { Authorization: `Bearer ${invitation}` }, body, signal: AbortSignal.timeout(CONNECT_WITHIN_MS) };
  const { error, token, room, node } = await (await fetch("/v1/join", request)).json();
  if (token) localStorage.token = token;
  if (signal.aborted) return;
  if (error) return stop(error);
  say("seat", `This is ${node} in the room ${room}.`);
  return token;
}

// Until the connection is lost or falls silent. Gives whether it ever opened.
function converse(Socket, token, signal) {
  return new Promise((ended) => {
    const own = (socket = new Socket(`wss://${location.host}/v1/sound?token=${token}`));
    let timer = setTimeout(end, CONNECT_WITHIN_MS), hasOpened = false;
    function end() {
      clearTimeout(timer);
      signal.removeEventListener("abort", end);
      own.onmessage = own.onclose = null;
      own.close();
      ended(hasOpened);
    }
    signal.addEventListener("abort", end);
    Object.assign(own, { binaryType: "arraybuffer", onclose: end, onopen: () => (hasOpened = true) });
    own.onmessage = ({ data }) => {
      clearTimeout(timer);
      timer = setTimeout(end, ANSWER_WITHIN_MS);
      const { state, text } = sender?.receive(data) ?? {};
      if (state) state === "dismissed" ? stop(text) : show(state, text);
    };
  });
}

// As after a telephone call. It never asks for leave again by itself.
async function reopen(signal) {
  const leave = await navigator.permissions?.query({ name: "microphone" }).catch(() => {});
  if (leave?.state === "granted" && !signal.aborted) lend();
}

async function keepConnected(signal) {
  const ways = [WebSocket, PostedSocket];
  while (!signal.aborted) {
    let why = "The room’s computer does not answer. Is this phone on its network?";
    const token = await join(signal).catch(() => {});
    if (token && !(await converse(ways[0], token, signal))) ways.reverse();
    if (token && Date.now() > levelAt + RETRY_MS) why = "The microphone gives no sound. Tap this page.";
    if (!signal.aborted) show("lost", `${why} Trying again.`);
    await pause();
    if (token && Date.now() > levelAt + ANSWER_WITHIN_MS) await reopen(signal);
  }
}

async function lend() {
  lending?.abort();
  const { signal } = (lending = new AbortController());
  show("asking");
  try {
    const track = await openMicrophone();
    if (signal.aborted) return track.stop();
    signal.addEventListener("abort", () => track.stop());
    navigator.locks?.request(LENDING, { mode: "shared" }, () => signal.aborted || new Promise((ended) => signal.addEventListener("abort", ended)));
    track.onended = async () => {
      await pause().then(() => reopen(signal));
      if (!signal.aborted) stop("The microphone was taken away from this page.");
    };
    [sessionStorage.isLending, localStorage.called] = [true, form.called.value];
    say("microphone", `Microphone: ${track.label || "this browser does not say which"}`);
    show("starting");
    stayAwake(track, signal);
    document.addEventListener("visibilitychange", () => document.hidden || stayAwake(track, signal), { signal });
    await Promise.all([capture(track, begin, take, signal), keepConnected(signal)]);
  } catch (error) {
    if (!signal.aborted) stop(NO_MICROPHONE[error.name] ?? `The microphone cannot be used: ${error.message}`);
  }
}

form.called.value = localStorage.called ?? "";
form.onsubmit = (event) => (event.preventDefault(), lend());
lent.querySelector("button").onclick = () => (otherTabs.postMessage("stop"), stop());
otherTabs.onmessage = () => stop();
followOtherTabs();
// Only a reload goes on by itself. A tab that is restored, perhaps days later, asks again.
if (sessionStorage.isLending && performance.getEntriesByType("navigation")[0]?.type === "reload") lend();
