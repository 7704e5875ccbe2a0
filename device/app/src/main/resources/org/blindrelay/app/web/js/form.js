// A report, laid out by its form, for the present version or a past one.
import { cardsSection } from './cards.js';
import { fill, h } from './dom.js';
import { control, guidanceOf, problemNote } from './fields.js';
import { formOf } from './forms.js';
import { hasRows } from './layout.js';
import { isObject } from './patch.js';
import { tableSection } from './table.js';

/** The tables that have nothing but the form's columns. No edit in the page changes that. */
const tidyTables = new WeakSet();

export function reportForm(editor, { above = [], below = [] } = {}) {
  const fields = h('div.fields');
  let form = null;
  let parts = [];
  const dispose = () => parts.forEach((part) => part.dispose?.());
  const update = () => {
    if (form !== formOf(editor.value)) {
      dispose();
      form = formOf(editor.value);
      parts = arrange(editor, form.fields);
      fill(
        fields,
        parts.map((part) => part.element),
      );
    }
    parts.forEach((part) => part.update());
  };
  const body = { element: fields, update, dispose };
  return group('fieldset.form', [...above, body, ...below, otherFields(editor)]);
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
  if (field.kind === 'cards') return cardsSection(editor, field, pointer);
  if (field.kind === 'table') return tableSection(editor, field, pointer);
  if (field.kind !== 'section') return control(editor, () => pointer, field, { classes });
  const parts = field.fields.map((each) => part(editor, each, `${pointer}/${each.key}`, ''));
  const note = problemNote(editor, () => pointer);
  const heading = [h('h2', {}, field.title, note.element), guidanceOf(field)];
  const section = group('section.card.checklist', parts, heading);
  return { ...section, update: () => [section, note].forEach((each) => each.update()) };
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
    const others = unshown(editor.value, form.fields, form.isMissing ? null : '$form');
    element.hidden = others === undefined;
    json.textContent = JSON.stringify(others, null, 2);
  };
  return { element, update };
}

/** The members of an object that these fields do not show, or undefined if there are none. */
function unshown(object, fields, ignoredKey) {
  const rest = [];
  for (const [key, value] of Object.entries(object)) {
    const field = fields.find((each) => each.key === key);
    const left = field ? leftOutOf(field, value) : value;
    if (key !== ignoredKey && left !== undefined) rest.push([key, left]);
  }
  return rest.length > 0 ? Object.fromEntries(rest) : undefined;
}

function leftOutOf({ kind, fields }, value) {
  if (kind === 'section') return isObject(value) ? unshown(value, fields) : value;
  if (!['cards', 'table', 'photos'].includes(kind)) return undefined;
  if (!Array.isArray(value)) return value;
  if (kind !== 'table' || tidyTables.has(value)) return undefined;
  const rows = value.flatMap((row, index) => {
    const left = isObject(row) ? unshown(row, fields, 'id') : undefined;
    return left ? [[`row ${index + 1}`, left]] : [];
  });
  if (rows.length === 0) tidyTables.add(value);
  return rows.length > 0 ? Object.fromEntries(rows) : undefined;
}
