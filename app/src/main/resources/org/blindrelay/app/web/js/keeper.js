// A service worker that keeps blobs, encrypted, in the browser's storage. It sees no request.
//
// Encrypting and storing take time, and a page that is reloaded or closed stops at once. A worker
// finishes what it has been handed. An id with a slash is a file's: those have a queue of their
// own, so that typing never waits for a photo.

import { seal, unseal } from './sealing.js';

const STORE = 'drafts';
const SLICE_BYTES = 8 << 20;

const queues = { records: Promise.resolve(), files: Promise.resolve() };
/** The latest put or delete of each id that is still queued. It overtakes those before it. */
const latest = new Map();
let database = null;

const ACTIONS = {
  ids: () => transact('readonly', (store) => store.getAllKeys()),

  async get({ key, id }) {
    const slices = await transact('readonly', (store) => store.getAll(isFile(id) ? under(id) : id));
    const blobs = await Promise.all(slices.map((slice) => unseal(key, slice)));
    return blobs.length > 0 ? new Blob(blobs) : null;
  },

  /** A record is replaced in one step. A file goes in slices, so that it need not fit in memory. */
  async put(request) {
    const { key, id, blob } = request;
    const size = isFile(id) ? SLICE_BYTES : blob.size;
    for (let at = 0; latest.get(id) === request && (at === 0 || at < blob.size); at += size) {
      const slice = await seal(key, blob.slice(at, at + size));
      const place = at === 0 ? id : `${id}/${String(at).padStart(12, '0')}`;
      await transact('readwrite', (store) => store.put(slice, place));
    }
  },

  delete: ({ id }) => transact('readwrite', (store) => store.delete(under(id))),
};

addEventListener('message', (event) => {
  const { data: request, ports } = event;
  const { action, id = '' } = request;
  if (action === 'put' || action === 'delete') latest.set(id, request);
  const queue = isFile(id) ? 'files' : 'records';
  queues[queue] = queues[queue]
    .then(() => ACTIONS[action](request))
    .then(
      (result) => ports[0].postMessage({ result }),
      (error) => ports[0].postMessage({ error: String(error) }),
    )
    .finally(() => latest.get(id) === request && latest.delete(id));
  event.waitUntil(queues[queue]);
});

function isFile(id) {
  return id.includes('/');
}

function under(id) {
  return IDBKeyRange.bound(id, `${id}/~`);
}

async function transact(mode, work) {
  database ??= new Promise((resolve, reject) => {
    const opening = indexedDB.open('blindrelay');
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
    opening.onsuccess = () => resolve(opening.result);
    opening.onerror = () => reject(opening.error);
  });
  const transaction = (await database).transaction(STORE, mode, { durability: 'strict' });
  const request = work(transaction.objectStore(STORE));
  return new Promise((resolve, reject) => {
    transaction.oncomplete = () => resolve(request.result);
    transaction.onabort = () => reject(transaction.error);
  });
}
