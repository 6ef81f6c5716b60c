// A room's captions, kept up to date from the messages that docs/api.md describes.

export class CaptionFeed {
  meeting = null;
  names = {};
  drafts = new Map(); // what each stream's talker is saying now

  // Returns the message, whose `lines` are the phrases that have just been finished.
  apply(text) {
    const message = { lines: [], ...JSON.parse(text) };
    if (message.reset) [this.names, this.drafts] = [{}, new Map()];
    if ("meeting" in message) this.meeting = message.meeting;
    Object.assign(this.names, message.names);
    for (const [stream] of message.lines) this.drafts.delete(stream);
    for (const [stream, [kept, rest]] of Object.entries(message.drafts ?? {})) {
      this.drafts.set(stream, [...(this.drafts.get(stream) ?? "")].slice(0, kept).join("") + rest);
    }
    return message;
  }
}
