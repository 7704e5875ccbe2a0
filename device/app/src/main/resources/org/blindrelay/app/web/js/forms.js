// The forms that the page knows. A form's id names its content, so one map serves all spaces.
import { call, path } from './api.js';
import { button, h, sheet } from './dom.js';

/** What a report shows in until its form has arrived: all of it is under "Other fields". */
const MISSING = { fields: [], isMissing: true };

const byId = new Map();
const latestBySpace = new Map();
let builtIn = MISSING;

export function formOf(report) {
  return report.$form === undefined ? builtIn : (byId.get(report.$form) ?? MISSING);
}

export async function loadBuiltInForm() {
  const { id, ...form } = await call('GET', '/v1/built-in-form');
  // Its reports name no form.
  builtIn = { ...form, importId: id };
}

export async function loadForms(space) {
  const { forms } = await call('GET', path('spaces', space, 'forms'));
  forms.filter(({ id }) => !byId.has(id)).forEach((form) => byId.set(form.id, form));
  latestBySpace.set(space, [...new Map(forms.map((form) => [form.name, form])).values()]);
}

/** The last version of each of a space's forms, as of the last {@link loadForms}. */
export function latestForms(space) {
  return latestBySpace.get(space) ?? [];
}

/** The same, and then the built-in one unless one of those has its name. */
export function formsOnOffer(space) {
  const own = latestForms(space);
  return own.some(({ name }) => name === builtIn.name) ? own : [...own, builtIn];
}

/** Calls back with the form for a new report. It asks only if the space has forms of its own. */
export function chooseForm(space, onChoice) {
  if (latestForms(space).length === 0) return onChoice(builtIn);
  const option = (form) =>
    button('plain', form.title, () => {
      dialog.close();
      onChoice(form);
    });
  const dialog = sheet('Choose a form', h('div', {}, formsOnOffer(space).map(option)));
}
