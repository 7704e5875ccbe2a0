// Fetches the drafts that this browser kept while the app ran on other ports.
//
// The app serves such a port again while it is asked to. A page that is still open there then
// sends its own edits. The other drafts are copied here, through a frame, and then deleted there.

import { call } from './api.js';
import { h } from './dom.js';
import { ask, within } from './messages.js';
import { askKeeper, deviceTag, unsealSlices } from './storage.js';

const RETRY_MS = 3000;
const PATIENCE_MS = 60_000;

/**
 * The former ports that this page cannot look at. Each has the function that will `dismiss` it, and
 * `needsReload` if the app had it only after this page was loaded.
 */
export const blockedPorts = new Map();

/** By each port that is being watched, the mark of the last time that a page ran there. */
const openings = new Map();
/** The ports that this page's security policy lets it frame. */
let frameable = null;
let lock = null;

/**
 * Records this page's port, whenever the app may have restarted. It calls back when drafts may have
 * come, or those ports change.
 */
export async function watchFormerPorts(onDrafts, onBlocked) {
  lock ??= navigator.locks.request(pageLock(), { mode: 'shared' }, () => new Promise(() => {}));
  const { former } = await call('POST', '/v1/pages', { port: Number(location.port || 80) });
  frameable ??= former.map(({ port }) => port);
  for (const { port, opening } of former) {
    const isWatched = openings.has(port);
    openings.set(port, opening);
    if (!isWatched) watch(port, onDrafts, onBlocked).catch(() => {});
  }
}

function pageLock() {
  return `page ${deviceTag()}`;
}

async function watch(port, onDrafts, onBlocked) {
  const name = `emptied ${port} ${deviceTag()}`;
  const dismissal = `dismissed ${name}`;
  const needsReload = !frameable.includes(port);
  const setBlocked = (isBlocked) => {
    if (isBlocked && localStorage.getItem(dismissal) !== openings.get(port))
      blockedPorts.set(port, { dismiss, needsReload });
    else blockedPorts.delete(port);
    onBlocked();
  };
  const dismiss = () => {
    localStorage.setItem(dismissal, openings.get(port));
    setBlocked(false);
  };
  while (localStorage.getItem(name) !== openings.get(port)) {
    const opening = openings.get(port);
    const isEmptied = needsReload ? null : await visit(port, onDrafts).catch(() => null);
    setBlocked(isEmptied === null);
    if (isEmptied) localStorage.setItem(name, opening);
    else await new Promise((resume) => setTimeout(resume, RETRY_MS));
  }
  openings.delete(port);
  setBlocked(false);
}

/** Returns whether no draft is left there, and no page that could make one. */
async function visit(port, onDrafts) {
  await call('POST', '/v1/pages/former', { port });
  const { origin } = new URL(`http://${location.hostname}:${port}`);
  const frame = h('iframe', { src: `${origin}/handover.html`, hidden: true });
  const askFrame = (action, id) =>
    within(
      PATIENCE_MS,
      ask((ports) => frame.contentWindow.postMessage({ action, id }, origin, ports)),
    );
  try {
    const loaded = new Promise((resume) => (frame.onload = resume));
    document.body.append(frame);
    await within(PATIENCE_MS, loaded);
    let isEmptied = await askFrame('claim', pageLock());
    for (const id of await askFrame('ids')) {
      if (id.includes('/') || !(await isOurs(await askFrame('get', id)))) continue;
      if (await askFrame('claim', id)) await move(id, askFrame).then(onDrafts);
      else isEmptied = false;
    }
    return isEmptied;
  } finally {
    frame.remove();
  }
}

function isOurs(slices) {
  return unsealSlices(slices).catch(() => null);
}

async function move(draft, askFrame) {
  const ids = await askFrame('ids');
  const files = ids.filter((id) => id.startsWith(`${draft}/`) && id.split('/').length === 2);
  await navigator.locks.request(draft, async () => {
    for (const id of [...files, draft]) {
      const blob = await unsealSlices(await askFrame('get', id));
      if (blob) await askKeeper('put', id, blob);
    }
  });
  await askFrame('delete', draft);
}
