// Where a report broke its form at its last check, by place.
import { parentOf } from './patch.js';

export const REQUIRED = 'is required';

const indexes = new WeakMap();

function indexOf({ problems }) {
  if (!indexes.has(problems)) {
    const [at, under] = [new Map(), new Map()];
    for (const problem of problems) {
      if (!at.has(problem.pointer)) at.set(problem.pointer, problem);
      const steps = problem.pointer.split('/');
      for (let length = 2; length <= steps.length; length++) {
        const place = steps.slice(0, length).join('/');
        if (!under.has(place)) under.set(place, []);
        under.get(place).push(problem);
      }
    }
    indexes.set(problems, { at, under });
  }
  return indexes.get(problems);
}

export function problemAt(editor, pointer) {
  return indexOf(editor).at.get(pointer);
}

/** Those at a place, and inside it. */
export function problemsUnder(editor, pointer) {
  return indexOf(editor).under.get(pointer) ?? [];
}

/** Whether what a place lies in breaks a rule that names no field, so that any may be the answer. */
export function mayBeNeeded(editor, pointer) {
  const problem = problemAt(editor, parentOf(pointer));
  return problem !== undefined && problem.message !== REQUIRED;
}
