// The page's way to the browser's storage, which holds nothing readable of a report.

import { call } from './api.js';
import { ask } from './messages.js';
import { importKey, seal, unseal, unsealAll } from './sealing.js';

const KEEPER = '/js/keeper.js';

const policy = globalThis.trustedTypes?.createPolicy('keeper', { createScriptURL: () => KEEPER });

let key = null;
let tag = null;
let keeper = null;
let wasReplaced = false;
let remembering = Promise.resolve();

/** Gets the key from the device. Nothing else here works before that. */
export async function unlockStorage() {
  if (key) return;
  const secret = Uint8Array.from((await call('GET', '/v1/draft-key')).key);
  tag = new Uint8Array(await crypto.subtle.digest('SHA-256', secret), 0, 8).join('.');
  key = await importKey(secret);
}

/** Has the keeper do one of its actions. It fails if the browser allows the page no storage. */
export async function askKeeper(action, id, blob) {
  keeper ??= startKeeper().catch((error) => {
    keeper = null;
    throw error;
  });
  const worker = await keeper;
  return new Promise((resolve, reject) => {
    const failIfGone = () => worker.state === 'redundant' && reject(new Error('The keeper is gone.'));
    worker.addEventListener('statechange', failIfGone);
    ask((ports) => worker.postMessage({ action, key, id, blob }, ports))
      .then(resolve, reject)
      .finally(() => worker.removeEventListener('statechange', failIfGone));
  });
}

/** What was stored on another port. It fails if another device sealed that. */
export function unsealSlices(slices) {
  return unsealAll(key, slices);
}

/** Tells this device's pages from those of another that has had the port, and says nothing else. */
export function deviceTag() {
  return tag;
}

/**
 * A browser updates a worker by itself, from whichever program has the port. So this takes only the
 * version that the server gives just after proving itself, and starts afresh if that is replaced.
 */
async function startKeeper() {
  await call('GET', '/v1/draft-key');
  const script = policy?.createScriptURL('') ?? KEEPER;
  const registration = await navigator.serviceWorker.register(script, { type: 'module' });
  await registration.update();
  const worker = registration.installing ?? registration.waiting ?? registration.active;
  // Another program's worker can keep this one from activating, but not from taking messages.
  while (worker.state !== 'activated' && !(wasReplaced && worker.state === 'installed')) {
    if (worker.state === 'redundant') throw new Error('The keeper did not start.');
    await new Promise((resume) => (worker.onstatechange = resume));
  }
  worker.onstatechange = () => {
    if (worker.state === 'redundant') [keeper, wasReplaced] = [null, true];
  };
  return worker;
}

/** Keeps where the user is, for as long as this tab lasts. Failing to costs only a tap. */
export function rememberPlace(place) {
  const store = async () => {
    const { iv, bytes } = await seal(key, new Blob([JSON.stringify(place)]));
    sessionStorage.setItem('place', JSON.stringify([[...iv], [...new Uint8Array(bytes)]]));
  };
  remembering = remembering.then(store).catch(() => {});
}

/** What {@link rememberPlace} kept before a reload, or null. */
export async function lastPlace() {
  try {
    const [iv, bytes] = JSON.parse(sessionStorage.getItem('place')).map((n) => Uint8Array.from(n));
    return JSON.parse(await (await unseal(key, { iv, bytes })).text());
  } catch {
    return null;
  }
}
