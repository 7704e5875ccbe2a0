// Keeps edits that the device has not stored, so that they outlive the browser.
//
// The browser's storage is not encrypted, so each record is, under a key that only the unlocked
// device gives out and that this page holds in memory. A draft is written only while an outbox is
// stuck. Sending one that is out of date does no harm, since its edits go as repeats. Whichever
// page holds the lock of a draft's id owns it.

import { call, parse } from './api.js';

const STORE = 'drafts';
const NONCE_BYTES = 12;

let key = null;
let database = null;

/** Gets the key. Then gives each draft that no open page owns to a `newEditor(space, name)`. */
export async function resumeDrafts(newEditor) {
  if (key) return;
  const secret = Uint8Array.from((await call('GET', '/v1/draft-key')).key);
  key = await crypto.subtle.importKey('raw', secret, 'AES-GCM', false, ['encrypt', 'decrypt']);
  const ids = await transact('readonly', (store) => store.getAllKeys());
  for (const id of ids.filter((each) => !each.includes('/'))) {
    const release = await lock(id);
    if (!release) continue;
    // Another device that once had this port may have left one, which this key does not open.
    const saved = await load(id).catch(() => null);
    if (saved) newEditor(saved.space, saved.name).resume(saved, new Draft({ id, release }));
    else release();
  }
}

/** The stored copy of one editor's outbox. */
export class Draft {
  /** Whether the browser's storage has every unsent edit and photo. */
  isKept = false;
  #id;
  #release;
  /** The id of each stored photo's record. It is random, since a name would tell too much. */
  #files = new Map();
  #version = 0;
  #queue = Promise.resolve();

  constructor({ id, release } = { id: crypto.randomUUID() }) {
    this.#id = id;
    this.#release = release;
  }

  /** Stores the editor's unsent work, unless a later call overtakes it. It never fails. */
  save(editor) {
    const version = ++this.#version;
    this.isKept = false;
    return this.#inTurn(async () => {
      if (version !== this.#version) return;
      this.#release ??= await lock(this.#id);
      const { files, ...unsent } = editor.unsent();
      for (const { file } of files.filter((each) => !this.#files.has(each.file))) {
        const id = `${this.#id}/${crypto.randomUUID()}`;
        await write(id, file);
        this.#files.set(file, id);
      }
      unsent.files = files.map(({ name, file }) => ({ name, id: this.#files.get(file) }));
      await write(this.#id, new Blob([JSON.stringify(unsent)]));
      this.isKept = version === this.#version;
    });
  }

  delete() {
    this.#version++;
    const records = IDBKeyRange.bound(this.#id, `${this.#id}/~`);
    this.#inTurn(() => transact('readwrite', (store) => store.delete(records)));
    this.#inTurn(() => this.#release?.());
  }

  /** A failure leaves `isKept` false, and the page's warning says what that means. */
  #inTurn(task) {
    return (this.#queue = this.#queue.then(task).catch(() => {}));
  }
}

async function load(id) {
  const saved = parse(await (await read(id)).text());
  const file = async (each) => ({ name: each.name, file: await read(each.id) });
  return { ...saved, files: await Promise.all(saved.files.map(file)) };
}

async function write(id, blob) {
  const iv = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
  const bytes = await crypto.subtle.encrypt({ name: 'AES-GCM', iv }, key, await blob.arrayBuffer());
  await transact('readwrite', (store) => store.put({ iv, bytes }, id));
}

async function read(id) {
  const { iv, bytes } = await transact('readonly', (store) => store.get(id));
  return new Blob([await crypto.subtle.decrypt({ name: 'AES-GCM', iv }, key, bytes)]);
}

/** Resolves to a function that releases the lock, or to null if another page holds it. */
function lock(id) {
  return new Promise((resolve, reject) => {
    const hold = (held) => (held ? new Promise((release) => resolve(release)) : resolve(null));
    navigator.locks.request(id, { ifAvailable: true }, hold).catch(reject);
  });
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
