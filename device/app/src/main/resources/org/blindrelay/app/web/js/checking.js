// Has the device check the open report against its form, whenever typing pauses.
import { call } from './api.js';
import { formOf, loadForms, pendingFormOf } from './forms.js';

const MIN_PAUSE_MS = 200;
const MAX_PAUSE_MS = 1000;
/** A long report's check is a lot of work, so it waits for a longer pause. */
const PAUSE_PER_COST = 8;

/** For each editor with a choice that is yet to be checked, what waits for that. */
const waiting = new WeakMap();

/** A choice may call for more answers, so what depends on them waits until it has been checked. */
export function afterCheck(editor, action) {
  const isHeldUp = editor.outbox.problem || editor.outbox.writes.some(({ photo }) => photo);
  if (waiting.has(editor) && !isHeldUp) waiting.set(editor, action);
  else action();
}

/** Call `later` after each change, and `soon` after a choice. It calls back with new `editor.problems`. */
export function checker(editor, onChecked) {
  let [checked, timer, isAsking] = [null, undefined, false];
  let pause = MIN_PAUSE_MS;
  async function check() {
    timer = undefined;
    if (!editor.versionShown) return;
    const start = performance.now();
    isAsking = true;
    checked = String(editor.versionShown);
    try {
      if (formOf(editor.value).isMissing) await loadForms(editor.space);
      await pendingFormOf(editor.value);
      const { problems } = await call('GET', editor.path('problems'));
      // Rows may have moved since.
      if (checked === String(editor.versionShown)) editor.problems = problems;
    } catch {
      // The page says elsewhere that the form or the app is missing. Ask until it is back.
      checked = null;
    }
    isAsking = false;
    const wanted = checked === null ? MAX_PAUSE_MS : PAUSE_PER_COST * (performance.now() - start);
    pause = Math.min(Math.max(wanted, MIN_PAUSE_MS), MAX_PAUSE_MS);
    const isSettled = checked === null || checked === String(editor.versionShown);
    const action = isSettled && waiting.get(editor);
    if (isSettled) waiting.delete(editor);
    onChecked();
    if (action) action();
  }
  const later = () => {
    const isUrgent = waiting.has(editor);
    // Further taps must not put off the check of a choice.
    if (isUrgent && timer !== undefined) return;
    clearTimeout(timer);
    const isNew = editor.versionShown && (isUrgent || checked !== String(editor.versionShown));
    timer = isNew && !isAsking && editor.value.$form ? setTimeout(check, isUrgent ? 0 : pause) : undefined;
  };
  const soon = () => {
    clearTimeout(timer);
    timer = undefined;
    if (editor.value.$form) waiting.set(editor, null);
    later();
  };
  return { later, soon };
}
