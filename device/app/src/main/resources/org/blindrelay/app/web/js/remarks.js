// Lets every tab know that one of them has given up a write, and that nobody has read why.
// Any page on this port may see a lock, so it says nothing more than that.

import { deviceTag } from './storage.js';

let release = null;

function lock() {
  return `remarks ${deviceTag()}`;
}

/** Tells the other tabs whether this one has unread remarks. */
export function setUnread(isUnread) {
  if (isUnread && !release) {
    const read = new Promise((resolve) => (release = resolve));
    navigator.locks.request(lock(), { mode: 'shared' }, () => read).catch(() => {});
  } else if (!isUnread) {
    release?.();
    release = null;
  }
}

export async function isUnreadElsewhere() {
  const { held } = await navigator.locks.query().catch(() => ({ held: [] }));
  return held.filter(({ name }) => name === lock()).length > (release ? 1 : 0);
}
