// Has the device check the open report against its form, whenever typing pauses.
import { call } from './api.js';
import { formOf, loadForms } from './forms.js';

const PAUSE_MS = 200;

/** Returns what to call after each change. It calls back once `editor.problems` are new. */
export function checker(editor, onChecked) {
  let [checked, timer, isAsking] = [null, undefined, false];
  async function check() {
    isAsking = true;
    checked = String(editor.versionShown);
    try {
      if (formOf(editor.value).isMissing) await loadForms(editor.space);
      const { problems } = await call('GET', editor.path('problems'));
      // Rows may have moved since.
      if (checked === String(editor.versionShown)) editor.problems = problems;
    } catch {
      // The page says elsewhere that the form or the app is missing, and a sign-off checks again.
    }
    isAsking = false;
    onChecked();
  }
  return () => {
    clearTimeout(timer);
    const isNew = editor.versionShown && checked !== String(editor.versionShown);
    if (isNew && !isAsking && editor.value.$form) timer = setTimeout(check, PAUSE_MS);
  };
}
