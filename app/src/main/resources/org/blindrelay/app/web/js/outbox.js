// One report's writes that the device has not yet stored, sent one at a time and in order.
//
// A write leaves only when the device has taken it, or the user discards it. If the device is out
// of reach it is sent again until it answers; if the device refuses, everything waits for the user.

const RETRY_MS = 500;

export class Outbox {
  /** Each has send(repeat), and `sent` once it may have arrived and so must not change. */
  writes = [];
  /** Why the first write is stuck, or null. */
  problem = null;
  #sending = false;
  #onChange;

  constructor(onChange) {
    this.#onChange = onChange;
  }

  get isEmpty() {
    return this.writes.length === 0;
  }

  get isRefused() {
    return this.problem !== null && this.problem.code !== 'unreachable';
  }

  add(write) {
    this.writes.push(write);
    if (!this.isRefused) queueMicrotask(() => this.flush());
  }

  async flush() {
    if (this.#sending) return;
    this.#sending = true;
    while (!this.isEmpty) {
      const write = this.writes[0];
      const repeat = write.sent === true;
      write.sent = true;
      try {
        await write.send(repeat);
        this.writes.shift();
        this.problem = null;
      } catch (error) {
        this.problem = error;
      }
      this.#onChange();
      if (this.isRefused) break;
      if (this.problem) await new Promise((resume) => setTimeout(resume, RETRY_MS));
    }
    this.#sending = false;
  }

  discard() {
    if (this.#sending) return;
    this.writes = [];
    this.problem = null;
    this.#onChange();
  }
}
