// A WebSocket that notices when it has died. A browser cannot ping, and a machine that loses power closes nothing.

import { checkProxy, currentProxy } from "./failover.js";

const QUIET_MS = 7000;
const DOUBT_MS = 2600; // a quiet feed of captions sends something within 2.5 s
const CHECK_EVERY_MS = 500;

// Calls `onLost` once, when the socket closes or stays silent while `expectsMessages()` holds.
// Its argument says whether the page has moved on to another proxy.
// Returns a function that closes the socket without that call, and whose `send` sends a message if it is open.
export function openSocket(path, onMessage, onLost, expectsMessages = () => true, { origin, left } = currentProxy()) {
  const socket = new WebSocket(`${origin.replace("http", "ws")}${path}`);
  let quietSince = Date.now(); // unlike a timer, the date runs on while a phone sleeps
  let isWanted = true;
  const watch = setInterval(() => {
    const quietMs = Math.abs(Date.now() - quietSince);
    if (!expectsMessages()) quietSince = Date.now();
    else if (quietMs > QUIET_MS) lose();
    else if (quietMs > DOUBT_MS) checkProxy();
  }, CHECK_EVERY_MS);
  const hangUp = () => {
    clearInterval(watch);
    left.removeEventListener("abort", lose);
    socket.onmessage = socket.onclose = null;
    socket.close();
  };
  const lose = async () => {
    hangUp();
    if (!left.aborted) await checkProxy();
    if (isWanted) onLost(left.aborted);
  };
  const close = () => {
    isWanted = false;
    hangUp();
  };
  left.addEventListener("abort", lose);
  socket.binaryType = "arraybuffer";
  socket.onmessage = ({ data }) => {
    quietSince = Date.now();
    onMessage(data);
  };
  socket.onclose = lose;
  return Object.assign(close, { send: (message) => socket.readyState === WebSocket.OPEN && socket.send(message) });
}
