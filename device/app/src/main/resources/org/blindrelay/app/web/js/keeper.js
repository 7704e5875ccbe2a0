// A service worker that keeps blobs, encrypted, in the browser's storage. It sees no request.
//
// Encrypting and storing take time, and a page that is reloaded or closed stops at once. A worker
// finishes what it has been handed. Files have a queue of their own, so that
// typing never waits for a photo.

import { erase, isFile, putSlice, slicesOf, storedIds } from './database.js';
import { reply } from './messages.js';
import { seal, unsealAll } from './sealing.js';

const SLICE_BYTES = 8 << 20;

const queues = { records: Promise.resolve(), files: Promise.resolve() };
/** The latest put or delete of each id that is still queued. It overtakes those before it. */
const latest = new Map();

const ACTIONS = {
  ids: storedIds,

  get: async ({ key, id }) => unsealAll(key, await slicesOf(id)),

  /** A record is replaced in one step. A file goes in slices, so that it need not fit in memory. */
  async put(request) {
    const { key, id, blob } = request;
    const size = isFile(id) ? SLICE_BYTES : blob.size;
    for (let at = 0; latest.get(id) === request && (at === 0 || at < blob.size); at += size) {
      await putSlice(id, at, await seal(key, blob.slice(at, at + size)));
    }
  },

  delete: ({ id }) => erase(id),
};

addEventListener('message', (event) => {
  const { data: request, ports } = event;
  const { action, id = '' } = request;
  if (action === 'put' || action === 'delete') latest.set(id, request);
  const queue = isFile(id) ? 'files' : 'records';
  const work = queues[queue].then(() => ACTIONS[action](request));
  queues[queue] = reply(ports[0], work).finally(
    () => latest.get(id) === request && latest.delete(id),
  );
  event.waitUntil(queues[queue]);
});
