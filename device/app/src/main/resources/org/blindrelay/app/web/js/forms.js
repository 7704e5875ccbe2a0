// The forms that the page knows. A form's id names its content, so one map serves all spaces.
import { call, path } from './api.js';
import { button, h, redraw, sentence, sheet } from './dom.js';
import { within } from './messages.js';

const PATIENCE_MS = 300;
/** What a report shows in until its form has arrived: all of it is under "Other fields". */
const MISSING = { fields: [], isMissing: true };

const byId = new Map();
/** Where each version is published, and its title. Only those that are wanted are fetched. */
const listed = new Map();
const fetching = new Map();
const latestBySpace = new Map();
let builtIn = MISSING;

export function formOf(report) {
  return report.$form === undefined ? builtIn : (byId.get(report.$form) ?? MISSING);
}

export function formTitleOf(report) {
  return listed.get(report.$form)?.title;
}

/** If a report's form is published but not fetched yet, a promise that it has been; or null. */
export function pendingFormOf({ $form: id }) {
  return listed.has(id) && !byId.has(id) ? fetchForm(id) : null;
}

function fetchForm(id) {
  if (!fetching.has(id)) {
    const answer = call('GET', `${path('spaces', listed.get(id).space, 'forms', id)}?brief=true`);
    const forget = (error) => {
      fetching.delete(id);
      listed.delete(id);
      throw error;
    };
    fetching.set(id, answer.then((form) => byId.set(id, form), forget));
  }
  return fetching.get(id);
}

export async function loadBuiltInForm() {
  const { id, ...form } = await call('GET', '/v1/built-in-form');
  // Its reports name no form.
  builtIn = { ...form, importId: id };
}

export async function loadForms(space) {
  const { forms } = await call('GET', `${path('spaces', space, 'forms')}?brief=true`);
  forms.forEach(({ id, title }) => listed.set(id, { space, title }));
  const latest = [...new Map(forms.filter(({ retired }) => !retired).map(({ name, id }) => [name, id])).values()];
  await Promise.all(latest.map(fetchForm));
  latestBySpace.set(space, latest.map((id) => byId.get(id)));
}

/** The last version of each of a space's forms that is not retired, as of the last {@link loadForms}. */
export function latestForms(space) {
  return latestBySpace.get(space) ?? [];
}

/** The same, and then the built-in one unless one of those has its name. */
export function formsOnOffer(space) {
  const own = latestForms(space);
  return own.some(({ name }) => name === builtIn.name) ? own : [...own, builtIn];
}

/**
 * Calls back with the form for a new report. It asks unless the space is known to have none of its
 * own: by the device's answer, or while the app is down by its last one.
 */
export async function chooseForm(space, onChoice) {
  const loading = loadForms(space).then(
    () => null,
    (error) => error,
  );
  const hasNone = () => latestBySpace.get(space)?.length === 0;
  const isAnswered = await within(PATIENCE_MS, loading).then(
    () => true,
    () => false,
  );
  if (isAnswered && hasNone()) return onChoice(builtIn);

  const choose = (form) => {
    dialog.close();
    onChoice(form);
  };
  const [options, note] = [h('div'), h('p.muted', { role: 'status' }, 'Reading the forms…')];
  const draw = () => {
    const forms = latestBySpace.has(space) ? formsOnOffer(space) : [];
    const option = (form) => button('plain', form.title, () => choose(form));
    redraw(options, forms.map(({ id }) => id), () => forms.map(option));
  };
  const dialog = sheet('Choose a form', options, note);
  draw();
  const error = await loading;
  if (dialog.open && hasNone()) return choose(builtIn);
  note.textContent = error && !latestBySpace.has(space) ? sentence(error.message) : '';
  return draw();
}
