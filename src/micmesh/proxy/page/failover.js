// Which of the venue's proxies this page talks to. It moves on as the Python client does (client/failover.py).

import { PROXIES } from "./proxies.js"; // the server writes that file, from `micmesh door --proxies`

const HEAD_START_MS = 250;
const SILENT_MS = 1000;
const PING_EVERY_MS = 500;
const PING_WITHIN_MS = 5000;
const WATCH_EVERY_MS = 3000;

const all = [...new Set([location.origin, ...PROXIES])];
let current = location.origin;
let stay = new AbortController(); // aborted when the current proxy is left
let checking;

export const allProxies = all;
export const hasOthers = all.length > 1;
export const currentProxy = () => ({ origin: current, left: stay.signal });

// Whether it reaches a gateway. It fails if the proxy is silent.
const ping = (origin, withinMs) =>
  fetch(`${origin}/ping?gateway`, { cache: "no-store", signal: AbortSignal.timeout(withinMs) }).then(({ ok }) => ok);

const first = (origins, ask) => Promise.any(origins.map(async (it) => ((await ask(it)) ? it : Promise.reject()))).catch(() => undefined);
const firstToAnswer = (origins) => first(origins, (it) => ping(it, PING_WITHIN_MS).then(() => true));

async function moveTo(choose) {
  const before = stay, other = await choose(all.filter((it) => it !== current));
  if (!other || stay !== before) return;
  [current, stay] = [other, new AbortController()];
  before.abort();
}

// Moves on if the current proxy is silent and another is not, or if it reaches no gateway and another does.
export function checkProxy() {
  if (!hasOthers) return Promise.resolve();
  checking ??= ping(current, SILENT_MS)
    .catch(() => null)
    .then(async (isWell) => {
      if (isWell) return;
      await moveTo((others) => (isWell === null ? firstToAnswer(others) : first(others, (it) => ping(it, SILENT_MS))));
    })
    .finally(() => (checking = undefined));
  return checking;
}

// A proxy that is cut off goes on answering, so no lost connection would make a page check it.
// Only its own word counts here, since a late answer may only show a slow line.
export function watchProxy(isInDoubt = () => true) {
  const watch = async () => {
    const asked = current, isWell = await ping(asked, PING_WITHIN_MS).catch(() => true);
    if (!isWell && asked === current) await moveTo((others) => first(others, (it) => ping(it, PING_WITHIN_MS)));
  };
  if (hasOthers) setInterval(() => isInDoubt() && watch(), WATCH_EVERY_MS);
}

export const newKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

// As `fetch`, at each proxy at most once. Under one `key`, a change is made only once.
// One proxy's refusal is not passed on if another has kept the order, or may have.
export async function fetchFromAny(path, { key = newKey(), ...options }) {
  if (!hasOthers) return fetch(path, options);
  const untried = new Set(all);
  const isOrder = (options.method ?? "GET") !== "GET";
  let refusal, standing, isUnanswered;
  for (let origin = current; origin; origin = untried.has(current) ? current : await firstToAnswer([...untried])) {
    untried.delete(origin);
    const once = isOrder ? { "Idempotency-Key": key, "Micmesh-Try": all.length - untried.size } : {};
    const response = await fetchWatched(origin, path, { ...options, headers: { ...options.headers, ...once } });
    if (response?.ok) return response;
    const { stands, may_stand } = response ? await bodyOf(response) : {};
    if (stands || (may_stand && !standing)) standing = response;
    isUnanswered ||= isOrder && !response;
    refusal = response ?? refusal;
    if (response && response.status !== 503) break;
    options.signal?.throwIfAborted();
  }
  if (standing) return standing;
  if (refusal && isUnanswered) {
    const error = `the order may stand, since a proxy did not answer; another said: ${(await bodyOf(refusal)).error}`;
    return new Response(JSON.stringify({ error }), refusal);
  }
  return refusal ?? Promise.reject(new Error("no proxy answers"));
}

const bodyOf = (response) => response.clone().json().catch(() => ({}));

async function fetchWatched(origin, path, options) {
  const [either, left] = [new AbortController(), stay.signal]; // older phones have no `AbortSignal.any`
  const abort = () => either.abort();
  for (const signal of [left, options.signal]) signal?.addEventListener("abort", abort);
  let isOver = false;
  const watch = () => isOver || checkProxy().then(() => setTimeout(watch, PING_EVERY_MS));
  setTimeout(watch, HEAD_START_MS);
  try {
    return await fetch(origin + path, { ...options, signal: either.signal });
  } catch {
    await checkProxy();
  } finally {
    isOver = true;
    left.removeEventListener("abort", abort);
  }
}
