// The browser's storage for one port. It holds sealed slices, by their ids.
// An id with a slash is a file's, and starts with that of its draft.

const STORE = 'drafts';

let database = null;

export function isFile(id) {
  return id.includes('/');
}

export function storedIds() {
  return transact('readonly', (store) => store.getAllKeys());
}

export function slicesOf(id) {
  return transact('readonly', (store) => store.getAll(isFile(id) ? under(id) : id));
}

export function putSlice(id, at, slice) {
  const place = at === 0 ? id : `${id}/${String(at).padStart(12, '0')}`;
  return transact('readwrite', (store) => store.put(slice, place));
}

/** Deletes a file, or a draft with its files. */
export function erase(id) {
  return transact('readwrite', (store) => store.delete(under(id)));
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
  let transaction;
  try {
    transaction = (await database).transaction(STORE, mode, { durability: 'strict' });
  } catch (error) {
    database = null; // Clearing the storage closes it.
    throw error;
  }
  const request = work(transaction.objectStore(STORE));
  return new Promise((resolve, reject) => {
    transaction.oncomplete = () => resolve(request.result);
    transaction.onabort = () => reject(transaction.error);
  });
}
