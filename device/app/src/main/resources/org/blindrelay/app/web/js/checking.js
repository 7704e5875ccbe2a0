// Has the device check the open report against its form, whenever typing pauses.
import { call } from './api.js';
import { formOf, loadForms, pendingFormOf } from './forms.js';

const MIN_PAUSE_MS = 200;
const MAX_PAUSE_MS = 1000;
/** A long report's check is a lot of work, so it waits for a longer pause. */
const PAUSE_PER_COST = 8;

/** Returns what to call after each change. It calls back once `editor.problems` are new. */
export function checker(editor, onChecked) {
  let [checked, timer, isAsking] = [null, undefined, false];
  let pause = MIN_PAUSE_MS;
  async function check() {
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
    onChecked();
  }
  return () => {
    clearTimeout(timer);
    const isNew = editor.versionShown && checked !== String(editor.versionShown);
    if (isNew && !isAsking && editor.value.$form) timer = setTimeout(check, pause);
  };
}
