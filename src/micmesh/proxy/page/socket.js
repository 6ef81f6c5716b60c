// A WebSocket that notices when it has died. A browser cannot ping, and a machine that loses power closes nothing.

const QUIET_MS = 7000;
const CHECK_EVERY_MS = 500;

// Calls `onLost` once, when the socket closes or stays silent while `expectsMessages()` holds.
// Returns a function that closes the socket without that call, and whose `send` sends a message if it is open.
export function openSocket(path, onMessage, onLost, expectsMessages = () => true) {
  const socket = new WebSocket(`${location.origin.replace("http", "ws")}${path}`);
  let quietSince = Date.now(); // unlike a timer, the date runs on while a phone sleeps
  const watch = setInterval(() => {
    if (!expectsMessages()) quietSince = Date.now();
    else if (Math.abs(Date.now() - quietSince) > QUIET_MS) socket.onclose();
  }, CHECK_EVERY_MS);
  const close = () => {
    clearInterval(watch);
    socket.onmessage = socket.onclose = null;
    socket.close();
  };
  socket.binaryType = "arraybuffer";
  socket.onmessage = ({ data }) => {
    quietSince = Date.now();
    onMessage(data);
  };
  socket.onclose = () => {
    close();
    onLost();
  };
  return Object.assign(close, { send: (message) => socket.readyState === WebSocket.OPEN && socket.send(message) });
}
