// One report as the user sees it.
//
// `value` is always the version named by `#seen` plus the edits in the outbox. Each edit is sent
// as an edit of that version, and the device merges it with whatever shipmates did meanwhile. The
// page merges nothing: it takes the device's version only while it has nothing of its own to send.

import { call, path } from './api.js';
import { Draft } from './drafts.js';
import { Outbox } from './outbox.js';
import { apply, isObject, parentOf, valueAt } from './patch.js';
import { Steps } from './steps.js';
import { spliceBetween } from './text.js';

// A change holds 192 KiB, so a long paste goes as several.
const MAX_SPLICE_CODE_POINTS = 8000;
const MAX_BATCH_CHARACTERS = 32_000;

export class Editor extends EventTarget {
  value = {};
  conflicts = [];
  attachments = [];
  warnings = [];
  status = 'on_device';
  /** False until there is something to show. */
  loaded = false;
  /** Why the device has nothing to show, such as that the report is deleted; or null. */
  absence = null;
  outbox = new Outbox(() => this.#settle());
  steps = new Steps();
  /** The outbox's copy, from when it gets stuck until it is empty; otherwise null. */
  draft = null;
  #drafted = 0;
  #seen = [];
  #edits = 0;
  #composing = false;
  #stale = false;
  #reading = false;

  constructor(space, name) {
    super();
    this.space = space;
    this.name = name;
  }

  path(...rest) {
    return path('spaces', this.space, 'documents', this.name, ...rest);
  }

  get(pointer) {
    return valueAt(this.value, pointer);
  }

  create(value) {
    this.loaded = true;
    this.edit({ op: 'replace', path: '', value });
    this.steps = new Steps();
  }

  /** Overwrites a place, which also settles any conflict there. */
  set(pointer, value) {
    const parent = parentOf(pointer);
    const inList = Array.isArray(this.get(parent));
    if (!inList && !isObject(this.get(parent))) this.set(parent, {});
    this.edit({ op: inList ? 'replace' : 'add', path: pointer, value });
  }

  /** Records what the user did to a text field, as splices. */
  type(pointer, text, caret) {
    if (typeof this.get(pointer) !== 'string') this.set(pointer, '');
    let { at, delete: erase, insert } = spliceBetween(this.get(pointer), text, caret);
    while (erase > 0 || insert.length > 0) {
      const piece = insert.splice(0, MAX_SPLICE_CODE_POINTS);
      this.edit({ op: 'splice', path: pointer, at, delete: erase, insert: piece.join('') });
      at += piece.length;
      erase = 0;
    }
  }

  edit(operation) {
    this.value = apply(this.value, operation);
    this.#forgetConflicts(operation);
    const size = JSON.stringify(operation).length;
    const step = this.steps.current(operation.op === 'splice' ? operation.path : null);
    let batch = this.outbox.writes.at(-1);
    if (batch?.step !== step || batch.sent || batch.size + size > MAX_BATCH_CHARACTERS) {
      batch = this.#addBatch([], step);
    }
    batch.patch.push(operation);
    batch.size += size;
    this.#edited();
  }

  /** What a draft keeps. A page that resumes it may send these, so none may change from now on. */
  unsent() {
    const { writes } = this.outbox;
    const batches = writes.filter((write) => write.patch);
    batches.forEach((batch) => (batch.sent = true));
    return {
      space: this.space,
      name: this.name,
      value: this.value,
      seen: this.#seen,
      patches: batches.map((batch) => batch.patch),
      files: writes.filter((write) => write.file),
    };
  }

  /** Takes over what an earlier page left {@link unsent}. */
  resume({ value, seen, patches, files }, draft) {
    Object.assign(this, { value, draft, loaded: true });
    this.#seen = seen;
    patches.forEach((patch) => (this.#addBatch(patch, { changes: [] }).sent = true));
    files.forEach(({ name, file }) => this.attach(name, file));
    this.#edited();
  }

  attach(name, file) {
    const request = () => call('PUT', this.path('attachments', name), file);
    this.#command(this.steps.alone(), request, null, { name, file });
  }

  detach(name) {
    this.#command(
      this.steps.alone(),
      () => call('DELETE', this.path('attachments', name)),
      'not_found',
    );
  }

  delete() {
    this.#command(this.steps.alone(), () => call('DELETE', this.path()), 'deleted');
  }

  restore() {
    this.#command(this.steps.alone(), () => call('POST', this.path('restore')), 'refused');
  }

  /** Takes back the latest step of the "undo" or the "redo" stack. A redo is the undo of an undo. */
  reverse(stack) {
    const step = this.steps.take(stack);
    const request = () =>
      step.changes.length > 0 && call('POST', this.path('undo'), { changes: step.changes });
    if (step) this.#command(step, request, 'refused');
  }

  /** Gives up the edits that the device has refused. */
  discard() {
    this.steps = new Steps();
    this.outbox.discard();
  }

  /** While an on-screen keyboard is composing a word, changing the field would break it off. */
  setComposing(composing) {
    this.#composing = composing;
    if (!composing) setTimeout(() => this.#read());
  }

  /** Takes the device's version as soon as that loses nothing. */
  refresh() {
    this.#stale = true;
    this.#read();
  }

  /** Queues a write that is no patch. Repeated after a lost answer, it fails with `codeIfDone`. */
  #command(step, request, codeIfDone, details) {
    const send = async () => {
      const cutOff = this.outbox.problem?.code === 'unreachable';
      try {
        const answer = await request();
        step.changes = answer ? [answer.change] : [];
      } catch (error) {
        if (!cutOff || error.code !== codeIfDone) throw error;
        step.changes = [];
      }
    };
    this.outbox.add({ ...details, send });
    this.#edited();
  }

  #addBatch(patch, step) {
    const batch = { patch, step, size: 0, send: (repeat) => this.#sendPatch(batch, repeat) };
    this.outbox.add(batch);
    return batch;
  }

  async #sendPatch({ patch, step }, repeat) {
    const { change } = await call('POST', this.path('edits'), { patch, seen: this.#seen, repeat });
    this.#seen = [change];
    step.changes.push(change);
  }

  /** Drops the conflicts that an operation settles, or whose place in a list it may shift. */
  #forgetConflicts({ op, path: pointer }) {
    if (op === 'splice') return;
    const place = op === 'remove' ? parentOf(pointer) : pointer;
    this.conflicts = this.conflicts.filter((c) => !`${c.pointer}/`.startsWith(`${place}/`));
  }

  #edited() {
    this.#edits++;
    this.status = 'on_device';
    queueMicrotask(() => this.#announce());
  }

  #settle() {
    this.refresh();
    this.#announce();
  }

  get #isQuiet() {
    return this.outbox.isEmpty && !this.#composing;
  }

  async #read() {
    if (this.#reading) return;
    this.#reading = true;
    while (this.#stale && this.#isQuiet) {
      this.#stale = false;
      const edits = this.#edits;
      const answer = await call('GET', this.path()).catch((error) => error);
      if (edits !== this.#edits || !this.#isQuiet) this.#stale = true;
      else this.#take(answer);
    }
    this.#reading = false;
  }

  #take(answer) {
    if (!(answer instanceof Error)) {
      const { value, conflicts, attachments, warnings, status } = answer;
      Object.assign(this, { value, conflicts, attachments, warnings, status });
      this.#seen = answer.heads;
      this.loaded = true;
      this.absence = null;
    } else if (answer.code !== 'unreachable') {
      this.absence = answer;
    }
    this.#announce();
  }

  #updateDraft() {
    if (this.outbox.isEmpty) {
      this.draft?.delete();
      this.draft = null;
    } else if ((this.draft || this.outbox.problem) && this.#drafted !== this.#edits) {
      this.#drafted = this.#edits;
      this.draft ??= new Draft();
      this.draft.save(this).then(() => this.#announce());
    }
  }

  #announce() {
    this.#updateDraft();
    this.dispatchEvent(new Event('change'));
  }
}
