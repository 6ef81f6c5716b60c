// Marking a node as off, which the room's page and the list of nodes both offer.

import { escaped, order } from "./api.js";
import { askPerson } from "./controls.js";

// Gives what was done, if anything.
export async function markAsOff(room, { name, fingerprint }) {
  const question = `Have you seen that ${name} is switched off? If it is only out of reach, it may still be listening.
    Mutes will be confirmed without it, until it is heard again.`;
  if (!(await askPerson(question, "Mark as off"))) return;
  await order(escaped`rooms/${room}/fleet/${fingerprint}/off`, "PUT");
  return `${name} is marked as off.`;
}
