// Finds meetings by the date that this browser shows for them, though the server may be in another time zone.

import { ask } from "./api.js";

const DAY_MS = 86_400_000;
const ISO_DATE = /\b\d{4}-\d\d-\d\d\b/;
const TIME_OF_DAY = /^[,\s]*\d{1,2}[:.]\d\d(\s?[ap]m)?/;

const plain = (text) => text.normalize("NFKC").toLowerCase();
const isoDate = (utcMs) => new Date(utcMs).toISOString().slice(0, 10);
const localDate = (at) => isoDate(1000 * at - 60_000 * new Date(1000 * at).getTimezoneOffset());
const search = async (words) => (await ask(`meetings?q=${encodeURIComponent(words)}`)).meetings;

// Gives the date in a query, as 2027-01-05 or as a card shows it, with the other words. Null if there is none.
function dateIn(query) {
  const [iso] = query.match(ISO_DATE) ?? [];
  if (iso) return Number.isNaN(Date.parse(iso)) ? null : { dayMs: Date.parse(iso), rest: query.replace(iso, " ") };
  const [year] = query.match(/\d{4}/) ?? [], typed = plain(query);
  const asOnACard = new Intl.DateTimeFormat([], { dateStyle: "medium", timeZone: "UTC" });
  // The last day first, since "15 Jan" has "5 Jan" in it.
  for (let dayMs = Date.UTC(year, 11, 31); dayMs >= Date.UTC(year, 0, 1); dayMs -= DAY_MS) {
    const [before, after] = typed.split(plain(asOnACard.format(dayMs)));
    if (after !== undefined) return { dayMs, rest: `${before} ${after.replace(TIME_OF_DAY, "")}` };
  }
  return null;
}

// Newest first.
export async function findMeetings(query) {
  const date = dateIn(query);
  if (!date) return search(query);
  const day = isoDate(date.dayMs);
  const serversDays = [-2, -1, 0, 1, 2].map((days) => isoDate(date.dayMs + days * DAY_MS)); // zones are up to 26 hours apart
  const near = await Promise.all(serversDays.map((its) => search(`${date.rest} ${its}`)));
  const found = near.flat().filter(({ opened_at, title }) => localDate(opened_at) === day || title.includes(day));
  const titled = ISO_DATE.test(query) ? [] : await search(query);
  const byId = new Map([...found, ...titled].map((meeting) => [meeting.id, meeting]));
  return [...byId.values()].sort((one, other) => other.opened_at - one.opened_at);
}
