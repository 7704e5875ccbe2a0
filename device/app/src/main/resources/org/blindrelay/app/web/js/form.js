// A report, laid out by its form, for the present version or a past one.
import { cardsSection } from './cards.js';
import { button, fill, h, hide } from './dom.js';
import { control, guidanceOf, internalTag, problemNote } from './fields.js';
import { formOf, pendingFormOf } from './forms.js';
import { hasRows, isBlank, isLong } from './layout.js';
import { pagedForm } from './pages.js';
import { isObject } from './patch.js';
import { isSkipped } from './progress.js';
import { tableSection } from './table.js';

/** The tables that have nothing but the form's columns. No edit in the page changes that. */
const tidyTables = new WeakSet();

export function reportForm(editor, { above = [], photos }) {
  const fields = h('div.fields');
  let form = null;
  let parts = [];
  const dispose = () => parts.forEach((part) => part !== photos && part.dispose?.());
  const update = () => {
    pendingFormOf(editor.value)?.then(() => whole.update(), () => whole.update());
    if (form !== formOf(editor.value)) {
      dispose();
      form = formOf(editor.value);
      const layOut = (some) => group('div.fields', arrange(editor, some));
      parts = isLong(form) ? [pagedForm(editor, form, layOut, photos)] : [...arrange(editor, form.fields), photos];
      fill(
        fields,
        parts.map((part) => part.element),
      );
    }
    parts.forEach((part) => part.update());
  };
  const body = { element: fields, update, dispose: () => [dispose, photos.dispose].forEach((each) => each?.()) };
  const whole = group('fieldset.form', [...above, body, otherFields(editor)]);
  return whole;
}

/** Neighbours of one shape go together: short fields on one card, and sections side by side. */
function arrange(editor, fields) {
  const runs = [];
  for (const field of fields) {
    const shape = shapeOf(field);
    if (runs.at(-1)?.shape !== shape) runs.push({ shape, parts: [] });
    const classes = isTitle(field) ? '.title' : field.kind === 'text' ? '.notes' : '';
    runs.at(-1).parts.push(part(editor, field, `/${field.key}`, classes));
  }
  return runs.map(({ shape, parts }) => group(shape, parts));
}

function isTitle({ key, kind }) {
  return key === 'title' && kind === 'line';
}

function shapeOf(field) {
  if (isTitle(field) || hasRows(field)) return 'div.fields';
  return { text: 'section.card', section: 'div.checklists' }[field.kind] ?? 'section.card.details';
}

function part(editor, field, pointer, classes) {
  const view =
    field.fields.length === 0
      ? control(editor, () => pointer, field, { classes })
      : container(editor, field, pointer);
  view.element.dataset.place = pointer;
  return view;
}

/** A section or a list. It vanishes if it is skipped, or if all of its fields are. */
function container(editor, field, pointer) {
  const make = { cards: cardsSection, table: tableSection, section }[field.kind];
  const element = h('div.part');
  // Most findings are never opened, and a page may have dozens.
  let view = null;
  const clear = () => {
    if (!confirm(`Clear all that is filled in under “${field.title}”?`)) return;
    element.querySelector(':focus')?.blur();
    const photos = filledIn(field, editor.get(pointer)).filter(([{ kind }]) => kind === 'photos');
    // A section that is removed is offered back whole, if a shipmate was editing it.
    if (hasRows(field)) editor.set(pointer, []);
    else editor.edit({ op: 'remove', path: pointer });
    photos.flatMap(([, names]) => names).forEach((name) => editor.detach(name));
  };
  const clearer = field.conditional && !field.read_only && button('add.clear', 'Clear', clear, 'trash');
  const update = () => {
    hide(element, isSkipped(editor, field, pointer) && !element.contains(document.activeElement));
    if (element.hidden) return;
    if (!view) fill(element, (view = make(editor, field, pointer)).element, clearer);
    view.update();
    if (clearer) {
      const filled = filledIn(field, editor.get(pointer));
      hide(clearer, filled.length === 0 || filled.some(([each]) => each.read_only));
    }
    hide(element, view.isEmpty?.());
  };
  return { element, update, dispose: () => view?.dispose?.() };
}

/** Each field at or under this one that is not blank, with its value. */
function filledIn(field, value) {
  if (isBlank(value)) return [];
  const objects = [value].flat().filter(isObject);
  const inner = objects.flatMap((object) => field.fields.flatMap((each) => filledIn(each, object[each.key])));
  return [[field, value], ...inner];
}

function section(editor, field, pointer) {
  const parts = field.fields.map((each) => part(editor, each, `${pointer}/${each.key}`, ''));
  const note = problemNote(editor, () => pointer);
  const heading = [h('h2', {}, field.title, internalTag(field), note.element), guidanceOf(field)];
  const card = group('section.card.checklist', parts, heading);
  return {
    ...card,
    update: () => [card, note].forEach((each) => each.update()),
    isEmpty: () => !note.element.textContent && parts.every(({ element }) => element.hidden),
  };
}

function group(selector, parts, heading) {
  return {
    element: h(
      selector,
      {},
      heading,
      parts.map((each) => each.element),
    ),
    update: () => parts.forEach((each) => each.update()),
    dispose: () => parts.forEach((each) => each.dispose?.()),
  };
}

/** Whatever other programs have written that the form has no place for. */
function otherFields(editor) {
  const json = h('pre');
  const element = h('section.card', {}, h('h2', {}, 'Other fields'), json);
  const update = () => {
    const form = formOf(editor.value);
    const others = unshown(editor.value, form.fields, ...(form.isMissing ? [] : ['$form', '$source']));
    element.hidden = others === undefined || pendingFormOf(editor.value) !== null;
    json.textContent = JSON.stringify(others, null, 2);
  };
  return { element, update };
}

/** The members of an object that these fields do not show, or undefined if there are none. */
function unshown(object, fields, ...ignoredKeys) {
  const rest = [];
  for (const [key, value] of Object.entries(object)) {
    const field = fields.find((each) => each.key === key);
    const left = field ? leftOutOf(field, value) : value;
    if (!ignoredKeys.includes(key) && left !== undefined) rest.push([key, left]);
  }
  return rest.length > 0 ? Object.fromEntries(rest) : undefined;
}

function leftOutOf({ kind, fields }, value) {
  if (kind === 'section') return isObject(value) ? unshown(value, fields) : value;
  if (!['cards', 'table', 'photos', 'choices'].includes(kind)) return undefined;
  if (!Array.isArray(value)) return value;
  if (kind !== 'table' || tidyTables.has(value)) return undefined;
  const rows = value.flatMap((row, index) => {
    const left = isObject(row) ? unshown(row, fields, 'id') : undefined;
    return left ? [[`row ${index + 1}`, left]] : [];
  });
  if (rows.length === 0) tidyTables.add(value);
  return rows.length > 0 ? Object.fromEntries(rows) : undefined;
}
