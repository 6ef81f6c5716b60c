// Stands in for a WebSocket with one request after another. Safari is known to open no WebSocket to a server whose
// certificate it does not trust, even after a person has accepted that for the page.

const EVERY_MS = 10, MOST_BYTES = 2 ** 18;

export class PostedSocket {
  readyState = WebSocket.OPEN;
  #unsent = [];
  #url;

  constructor(url) {
    this.#url = url.replace("wss", "https");
    this.#keepPosting().catch(() => this.onclose?.());
  }

  send(message) {
    this.#unsent.push(Uint8Array.of(message.byteLength & 255, message.byteLength >> 8, ...new Uint8Array(message)));
  }

  close() {
    this.readyState = WebSocket.CLOSED;
  }

  async #keepPosting() {
    while (this.readyState === WebSocket.OPEN) {
      await Promise.all([new Promise((due) => setTimeout(due, EVERY_MS)), this.#unsent.length && this.#post()]);
    }
  }

  async #post() {
    const body = new Uint8Array(Math.min(this.#unsent.reduce((sum, it) => sum + it.length, 0), MOST_BYTES));
    let size = 0;
    for (; size + this.#unsent[0]?.length <= MOST_BYTES; size += this.#unsent.shift().length) body.set(this.#unsent[0], size);
    const response = await fetch(this.#url, { method: "POST", body: body.slice(0, size) });
    if (!response.ok) throw new Error(response.statusText);
    const answer = new DataView(await response.arrayBuffer());
    this.onopen?.();
    for (let at = 0; at < answer.byteLength; at += 2 + size) {
      size = answer.getUint16(at, true);
      this.onmessage?.({ data: answer.buffer.slice(at + 2, at + 2 + size) });
    }
  }
}
