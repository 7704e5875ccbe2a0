// One report's writes that the device has not yet stored, sent one at a time.
//
// A write leaves only when the device has taken it, or the user discards it. If the device is out
// of reach it is sent again until it answers; if the device refuses, everything waits for the user.

const RETRY_MS = 500;
const SLOW_MS = 2000;
const SLOW_BYTES_PER_MS = 2000;
const LINGER_MS = 400;
const SLOW = { code: 'slow', message: 'The blindrelay app on this device is not answering.' };

/** Whether a write that failed so may have been made all the same. */
export function mayBeMade({ code }) {
  return ['unreachable', 'bug', 'unknown_outcome'].includes(code);
}

export class Outbox {
  writes = [];
  /** Why the next write is stuck, or null. */
  problem = null;
  /** Rises whenever `writes` changes. */
  version = 0;
  /** Whether there are writes, or were a moment ago, so that no badge flickers with each key. */
  isBusy = false;
  #sending = false;
  #current = null;
  /** Whether `unblock` was called while the current write was on its way. */
  #wasUnblocked = false;
  #lingering;
  #send;
  #onChange;

  constructor(send, onChange) {
    this.#send = send;
    this.#onChange = onChange;
  }

  get isEmpty() {
    return this.writes.length === 0;
  }

  get isRefused() {
    return this.problem !== null && !['unreachable', SLOW.code].includes(this.problem.code);
  }

  add(write, replaced) {
    this.#change([...this.writes.filter((other) => other !== replaced), write]);
    if (!this.isRefused) queueMicrotask(() => this.flush());
  }

  /** Sends a write that removes the cause of a refusal, and then the rest. */
  unblock(write) {
    this.#wasUnblocked = true;
    this.#change([write, ...this.writes]);
    this.flush();
  }

  async flush() {
    if (this.#sending) return;
    this.#sending = true;
    while (!this.isEmpty) {
      const write = (this.#current = this.#next());
      this.#wasUnblocked = false;
      const patience = SLOW_MS + (write.photo?.size ?? 0) / SLOW_BYTES_PER_MS;
      const timer = setTimeout(() => this.#report(SLOW), patience);
      const problem = await this.#send(write).then(
        () => null,
        (error) => error,
      );
      clearTimeout(timer);
      if (problem === null) this.#change(this.writes.filter((other) => other !== write));
      else if (mayBeMade(problem)) write.doubtful = true;
      this.#report(this.writes.includes(write) && !this.#wasUnblocked ? problem : null);
      if (this.isRefused) break;
      if (this.problem) await new Promise((resume) => setTimeout(resume, RETRY_MS));
    }
    this.#sending = false;
  }

  /** Gives up a refused edit with all that may build on it, or the photos, or one command. */
  discard() {
    if (this.#sending) return;
    const refused = this.#current;
    const goes = (write) => refused.edit || write === refused || (refused.photo && write.photo);
    this.#change(this.writes.filter((write) => !goes(write)));
    this.#report(null);
    this.flush();
  }

  /** Gives up a write that nothing builds on. */
  drop(write) {
    this.#change(this.writes.filter((other) => other !== write));
    this.#report(null);
    this.flush();
  }

  /** Edits overtake photos, which they never depend on. All else goes in order. */
  #next() {
    const first = this.writes.find((write) => !write.photo);
    return first?.edit && !first.isInTurn ? first : this.writes[0];
  }

  #change(writes) {
    this.writes = writes;
    this.version++;
    this.isBusy = true;
    clearTimeout(this.#lingering);
    if (!this.isEmpty) return;
    this.#lingering = setTimeout(() => {
      this.isBusy = false;
      this.#onChange();
    }, LINGER_MS);
  }

  #report(problem) {
    this.problem = problem;
    this.#onChange();
  }
}
