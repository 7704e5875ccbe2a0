// Keeps writes that the device has not stored, so that they outlive the page and the browser.
//
// Each write is in a draft from the moment that it is made. Sending a draft that is out of date
// does no harm, since its writes go as repeats. The page that holds the lock of its id owns it.

import { call, parse, path } from './api.js';
import { within } from './messages.js';
import { askKeeper } from './storage.js';

const PATIENCE_MS = 5000;

/** The drafts that this page owns, or waits to. */
const claimed = new Set();

/** Tells the other pages of each new draft. It says nothing else, since any page may listen. */
const news = new BroadcastChannel('drafts');

/** By their ids, the `space`, `name` and `value` of the drafts that other pages own. */
export const othersDrafts = new Map();

/**
 * Gives each draft, also any that comes later, to a `newEditor(space, name)` as soon as no other
 * page owns it. It calls back when {@link othersDrafts} changes, and returns once it has given
 * those that nobody owns, so that no report is opened without its draft.
 */
export async function resumeDrafts(newEditor, onChange) {
  news.onmessage = () => resumeDrafts(newEditor, onChange).catch(() => {});
  const records = await askKeeper('ids');
  const { held, pending } = await navigator.locks.query();
  for (const record of records) {
    const [id] = record.split('/');
    if (claimed.has(id)) continue;
    const resumed = new Draft(id).resume(newEditor, onChange);
    const isOwned = [...held, ...pending].some((lock) => lock.name === id);
    // A page that opens at the same moment may still get it first.
    if (!isOwned) await within(PATIENCE_MS, resumed).catch(() => {});
  }
}

/** Of those of {@link othersDrafts} that pass the test, forgets what erased reports said. */
export async function forgetErased(test) {
  for (const draft of [...othersDrafts.values()].filter(test)) {
    const target = path('spaces', draft.space, 'documents', draft.name, 'state');
    const state = await call('GET', target).catch(() => undefined);
    if (state?.erased) draft.value = {};
  }
}

/** The stored copy of one editor's outbox. */
export class Draft {
  /** Whether the browser's storage has every unsent photo, and keeps up with the edits. */
  isKept = false;
  /** Whether the storage has refused it, or lost it. */
  hasFailed = false;
  #isSaving = false;
  #id;
  #lock;
  /** By the id of each photo's record, its storing. An id is random: a name would tell too much. */
  #files = new Map();
  /** Whether the storage did not say what it has, when it was last asked. */
  #isUnsure = false;
  #record;
  #version = 0;

  constructor(id = crypto.randomUUID()) {
    this.#id = id;
    claimed.add(id);
    this.#lock = new Promise((held) =>
      navigator.locks.request(id, () => new Promise((release) => held(release))).catch(held),
    );
  }

  async resume(newEditor, onChange) {
    const early = await this.#read();
    if (early) othersDrafts.set(this.#id, early);
    // Its owner may not have heard of an erasure.
    forgetErased((draft) => draft === early).then(onChange);
    onChange();
    await this.#lock;
    const unsent = await this.#read();
    if (unsent === null) this.delete();
    if (unsent) {
      unsent.writes.forEach(({ photo }) => photo && this.#files.set(photo.id, null));
      newEditor(unsent.space, unsent.name).resume(unsent, this);
    }
    othersDrafts.delete(this.#id);
    onChange();
  }

  /** Gives null if it is gone, and undefined if it does not open. */
  async #read() {
    // Another device that once had this port may have left one, which this key does not open.
    const blob = await askKeeper('get', this.#id).catch(() => undefined);
    return blob && unpack(parse(await blob.text()));
  }

  /** Stores an editor's unsent work. It never fails, but then leaves `isKept` false. */
  async save(unsent) {
    const version = ++this.#version;
    this.#isSaving = true;
    const photos = photosOf(unsent.writes);
    const added = photos.filter((photo) => photo.file && !this.#files.has(photo.id));
    added.forEach((photo) => (photo.id ??= `${this.#id}/${crypto.randomUUID()}`));
    const record = askKeeper('put', this.#id, new Blob([JSON.stringify(pack(unsent))]));
    this.#record = record;
    if (version === 1 || this.hasFailed) record.then(() => news.postMessage(null)).catch(() => {});
    added.forEach(({ id, file }) => this.#files.set(id, askKeeper('put', id, file)));
    this.#dropFilesBut(photos);
    if (added.length > 0) this.isKept = false;
    const outcomes = await Promise.allSettled([record, ...this.#files.values()]);
    if (version !== this.#version) return;
    this.#isSaving = false;
    this.isKept = !this.#isUnsure && outcomes.every((outcome) => outcome.status === 'fulfilled');
    this.hasFailed = !this.isKept;
  }

  /** Whether it must be saved again, as after the user has cleared the storage. */
  async isMissing() {
    if (this.#isSaving) return false;
    const version = this.#version;
    const ids = await within(PATIENCE_MS, askKeeper('ids')).catch(() => null);
    const outcomes = await Promise.allSettled(this.#files.values());
    if (version !== this.#version || (ids?.includes(this.#id) && !this.hasFailed)) return false;
    [this.isKept, this.hasFailed, this.#isUnsure] = [false, true, ids === null];
    // A photo that is stored stays so, since its file may have gone.
    [...this.#files.keys()]
      .filter((id, at) => outcomes[at].status === 'rejected' || ids?.includes(id) === false)
      .forEach((id) => this.#files.delete(id));
    return true;
  }

  /** Those of the photos that neither their file nor the storage can give any more. */
  async lostAmong(photos) {
    // With a file's id, the question waits for the files that are being stored.
    const ids = await askKeeper('ids', `${this.#id}/`).catch(() => null);
    const lost = [];
    for (const photo of ids ? photos : []) {
      if (!ids.includes(photo.id) && !(await isReadable(photo.file?.slice(0, 1)))) lost.push(photo);
    }
    return lost;
  }

  /** Waits for the edits to be stored, but no longer than a browser that works would take. */
  caughtUp() {
    return within(PATIENCE_MS, this.#record).catch(() => {});
  }

  async delete() {
    this.#version++;
    const deleted = askKeeper('delete', this.#id);
    this.#dropFilesBut([]);
    // One that stays is sent again later, as repeats.
    await deleted.catch(() => {});
    await this.#lock.then((release) => release()).catch(() => {});
    claimed.delete(this.#id);
  }

  #dropFilesBut(photos) {
    const wanted = new Set(photos.map((photo) => photo.id));
    for (const id of this.#files.keys()) {
      if (!wanted.has(id) && this.#files.delete(id)) askKeeper('delete', id).catch(() => {});
    }
  }
}

export function photosOf(writes) {
  return writes.flatMap((write) => write.photo ?? []);
}

/** A waiting photo's bytes, or null if its file is gone and the browser has not stored them all. */
export async function contentOf({ file, id, size }) {
  const blob = (await isReadable(file)) ? file : await askKeeper('get', id);
  return blob?.size < size ? null : blob;
}

/** A picked file is not, once it is changed or its card is taken out. */
function isReadable(file) {
  return file
    ?.stream()
    .pipeTo(new WritableStream())
    .then(
      () => true,
      () => false,
    );
}

/** Writes share their bases and steps, so JSON has those in a table. */
function pack({ writes, base, ...report }) {
  const shared = new Map();
  const number = (item) => shared.get(item) ?? shared.set(item, shared.size).size - 1;
  const packed = writes.map((write) => ({
    ...write,
    base: write.base && number(write.base),
    step: number(write.step),
    photo: write.photo && { ...write.photo, file: undefined },
  }));
  return { ...report, base: number(base), writes: packed, shared: [...shared.keys()] };
}

function unpack(record) {
  const { shared, writes, base, ...report } = record.writes ? record : fromFirstFormat(record);
  const link = (write) => ({ ...write, base: shared[write.base], step: shared[write.step] });
  return { ...report, base: shared[base], writes: writes.map(link) };
}

function fromFirstFormat({ seen, patches, files, ...report }) {
  const writes = [
    ...patches.map((patch) => ({ edit: { patch }, base: 0, step: 1 })),
    ...files.map((photo) => ({ photo, step: 1 })),
  ];
  return { ...report, base: 0, writes, shared: [{ seen }, { changes: [] }] };
}
