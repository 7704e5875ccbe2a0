// The page's way to the browser's storage, which holds nothing readable of a report.

import { call } from './api.js';
import { importKey, seal, unseal } from './sealing.js';

const KEEPER = '/js/keeper.js';

const policy = globalThis.trustedTypes?.createPolicy('keeper', { createScriptURL: () => KEEPER });

let key = null;
let keeper = null;
let remembering = Promise.resolve();

/** Gets the key from the device. Nothing else here works before that. */
export async function unlockStorage() {
  key ??= await importKey(Uint8Array.from((await call('GET', '/v1/draft-key')).key));
}

/** Has the keeper do one of its actions. It fails if the browser allows the page no storage. */
export async function askKeeper(action, id, blob) {
  keeper ??= startKeeper().catch((error) => {
    keeper = null;
    throw error;
  });
  const worker = await keeper;
  const { port1, port2 } = new MessageChannel();
  worker.postMessage({ action, key, id, blob }, [port2]);
  const { data } = await new Promise((resolve) => (port1.onmessage = resolve));
  port1.close();
  if (data.error) throw new Error(data.error);
  return data.result;
}

/**
 * A browser updates a worker by itself, from whichever program has the port. So this takes only the
 * version that the server gives just after proving itself, and starts afresh if that is replaced.
 */
async function startKeeper() {
  await call('GET', '/v1/key');
  const script = policy?.createScriptURL('') ?? KEEPER;
  const registration = await navigator.serviceWorker.register(script, { type: 'module' });
  await registration.update();
  const worker = registration.installing ?? registration.waiting ?? registration.active;
  while (worker.state !== 'activated') {
    if (worker.state === 'redundant') throw new Error('The keeper did not start.');
    await new Promise((resume) => (worker.onstatechange = resume));
  }
  worker.onstatechange = () => (keeper = null);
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
