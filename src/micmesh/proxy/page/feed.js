// A room's captions, kept up to date from the messages that docs/reference/live-api.md describes.

// Why a reader gets no captions, if that is known.
export function troubleOf(meeting) {
  if (!meeting) return "No meeting is open in this room.";
  const isConfirmed = meeting.confirmed !== false;
  if (meeting.state === "muted") return isConfirmed ? "The room is muted." : "A mute is not confirmed: microphones may be on.";
  if (!isConfirmed) return "The room cannot be heard just now, so captions have paused.";
  if (meeting.recogniser_failed) return "Captions have stopped. Please tell a technician.";
}

const MOST_LINES = 200;

export class CaptionFeed {
  meeting; // null while none is open
  names = {};
  lines = []; // the latest, as they now stand
  drafts = new Map(); // what each stream's talker is saying now

  // Returns the message, whose `lines` are the phrases that have just been finished, and whose `revised` replace some.
  apply(text) {
    const message = { lines: [], revised: [], ...JSON.parse(text) };
    if (message.reset) [this.names, this.drafts] = [{}, new Map()];
    if ("meeting" in message) this.meeting = message.meeting;
    Object.assign(this.names, message.names);
    this.lines = [...(message.reset ? [] : this.lines), ...message.lines];
    for (const [old, revised] of message.revised) this.lines = this.lines.map((it) => (String(it) === String(old) ? revised : it));
    this.lines = this.lines.filter(([, , text]) => text).slice(-MOST_LINES);
    for (const [stream] of message.lines) this.drafts.delete(stream);
    for (const [stream, [kept, rest]] of Object.entries(message.drafts ?? {})) {
      this.drafts.set(stream, [...(this.drafts.get(stream) ?? "")].slice(0, kept).join("") + rest);
    }
    return message;
  }

  hueOf(name) {
    return 210 + 137 * [...new Set(Object.values(this.names))].indexOf(name);
  }
}
