// The proxy's API, as docs/api.md describes it.

const RECONNECT_MS = 1000;

export class Refused extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

// A token in the address is kept for this tab, and taken out of sight.
const given = new URLSearchParams(location.search).get("token");
if (given) {
  sessionStorage.token = given;
  history.replaceState(null, "", location.pathname + location.hash);
}

export const ask = async (...words) => (await request(...words)).json();

export async function request(path, method = "GET", body = undefined) {
  const headers = sessionStorage.token ? { Authorization: `Bearer ${sessionStorage.token}` } : {};
  const response = await fetch(`/v1/${path}`, { method, headers, body: body && JSON.stringify(body) });
  if (!response.ok) throw new Refused(response.status, (await response.json()).error);
  return response;
}

// Keeps a WebSocket open until the function that this returns is called.
export function follow(path, onMessage) {
  const query = sessionStorage.token ? `?token=${encodeURIComponent(sessionStorage.token)}` : "";
  let socket, retry;
  const connect = () => {
    socket = new WebSocket(`${location.origin.replace("http", "ws")}/v1/${path}${query}`);
    socket.binaryType = "arraybuffer";
    socket.onmessage = (message) => onMessage(message.data);
    socket.onclose = () => (retry = setTimeout(connect, RECONNECT_MS));
  };
  connect();
  return () => {
    clearTimeout(retry);
    socket.onmessage = socket.onclose = null;
    socket.close();
  };
}

export function parseEvent(data) {
  if (typeof data === "string") return JSON.parse(data);
  const newline = new Uint8Array(data).indexOf(10);
  const frame = JSON.parse(new TextDecoder().decode(data.slice(0, newline)));
  frame.pcm = data.byteLength > newline + 1 ? new Int16Array(data.slice(newline + 1)) : new Int16Array(frame.samples);
  return frame;
}
