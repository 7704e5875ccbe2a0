// What Undo and Redo take back. A step is one action, or one spell of typing in one field.

const TYPING_PAUSE_MS = 1500;

export class Steps {
  /** Each step holds the ids of its changes, which are added as the device stores them. */
  undo = [];
  redo = [];
  #sameAction = false;
  #typingIn = null;
  #lastEdit = 0;

  get count() {
    return this.undo.length + this.redo.length;
  }

  /** The step that an edit belongs to. `field` is its place if it is typing, and otherwise null. */
  current(field) {
    const typingOn =
      field !== null &&
      field === this.#typingIn &&
      performance.now() - this.#lastEdit < TYPING_PAUSE_MS;
    if (!this.#sameAction && !typingOn) this.undo.push({ changes: [] });
    this.#sameAction = true;
    queueMicrotask(() => (this.#sameAction = false));
    this.#typingIn = field;
    this.#lastEdit = performance.now();
    this.redo = [];
    return this.undo.at(-1);
  }

  /** A step that no other edit shares. */
  alone() {
    this.#sameAction = false;
    return this.current(null);
  }

  /** Moves the latest step from one stack to the other, and returns it if there is one. */
  take(from) {
    const step = this[from].pop();
    if (step) this[from === 'undo' ? 'redo' : 'undo'].push(step);
    this.#typingIn = null;
    return step;
  }

  /** Makes a step one that cannot be taken back. An undo says why, and then passes over it. */
  bar(step, why) {
    step.barredBy = why;
  }

  /** Forgets a step that the device would not take back. */
  drop(step) {
    step.changes = [];
    this.undo = this.undo.filter((other) => other !== step);
    this.redo = this.redo.filter((other) => other !== step);
  }
}
