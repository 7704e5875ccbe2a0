// A report's history as rows, latest first. A row is one change, or a spell of typing.
//
// Shipmates' changes branch and join, but a list has one order. So a row's `version` is that row
// and all below it, whoever made them: the top row is the present, and going back to any other
// takes back exactly the rows above it.

import { isTyped } from './layout.js';

export class Timeline {
  #revisions = [];
  /** The changes that are known of but not yet listed. */
  #awaited;
  #apart = new Set();

  /** The `report` says which form's fields are typed in. */
  constructor(heads, report) {
    this.report = report;
    this.heads = heads;
    this.#awaited = new Set(heads);
  }

  get length() {
    return this.#revisions.length;
  }

  get isComplete() {
    return this.#awaited.size === 0;
  }

  /** Takes the next page. Changes that arrived after the first are left out, as are repeats. */
  add(revisions) {
    for (const revision of revisions) {
      if (!this.#awaited.delete(revision.id)) continue;
      this.#revisions.push(revision);
      revision.dependencies.forEach((id) => this.#awaited.add(id));
    }
  }

  /** Gives each change of a row a row of its own. */
  split(row) {
    row.revisions.forEach(({ id }) => this.#apart.add(id));
  }

  /** Each has its `revisions`, its `version`, and what its author saw `before` and `after` it. */
  rows() {
    const version = new Set(this.heads);
    return this.#runs().map((revisions) => {
      const [latest, first] = [revisions[0], revisions.at(-1)];
      const row = {
        revisions,
        version: [...version],
        before: first.dependencies,
        after: [latest.id],
      };
      version.delete(latest.id);
      first.dependencies.forEach((id) => version.add(id));
      return row;
    });
  }

  #runs() {
    const runs = [];
    /** By change, the run that follows it and nothing else; null if there is more to it. */
    const followers = new Map();
    for (const revision of this.#revisions) {
      let run = followers.get(revision.id);
      const goesOn = run && isOneSpell(run[0], revision, this.report);
      if (goesOn && !this.#apart.has(revision.id)) run.push(revision);
      else runs.push((run = [revision]));
      for (const id of revision.dependencies) {
        followers.set(id, followers.has(id) || revision.dependencies.length > 1 ? null : run);
      }
    }
    return runs;
  }
}

function isOneSpell(a, b, report) {
  const [place, other] = [a, b].map((revision) => typedIn(revision, report));
  return place !== undefined && place === other && a.device === b.device && a.held === b.held;
}

function typedIn({ summary }, report) {
  const [, verb, pointer] = summary.match(/^(edit text|set) ([^, ]+)$/) ?? [];
  return verb === 'edit text' || (verb && isTyped(pointer, report)) ? pointer : undefined;
}
