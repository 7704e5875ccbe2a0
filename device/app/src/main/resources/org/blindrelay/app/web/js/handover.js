// Runs in a frame on a former port, and hands what is stored there to the app's page around it.
// It is given no key and no token. Only the app's present port may frame it.

import { erase, slicesOf, storedIds } from './database.js';
import { reply } from './messages.js';

const ACTIONS = {
  ids: storedIds,
  get: slicesOf,
  delete: erase,

  /** Whether no page on this port holds a lock. This frame then does, for as long as it lasts. */
  claim: (name) =>
    new Promise((resolve) =>
      navigator.locks.request(name, { ifAvailable: true }, (lock) => {
        resolve(lock !== null);
        return lock && new Promise(() => {});
      }),
    ),
};

addEventListener('message', ({ source, data, ports }) => {
  if (parent !== window && source === parent) reply(ports[0], ACTIONS[data.action](data.id));
});
