// The report form, for the present version or a past one.

import { h } from './dom.js';
import { choiceField, dateField, lineField, textField } from './fields.js';
import { findingsSection } from './findings.js';
import { CHECKLISTS, DETAILS, KNOWN_KEYS, RATINGS } from './layout.js';
import { isObject } from './patch.js';

export function reportForm(editor, { above = [], below = [] } = {}) {
  const line = (key, label, options) => lineField(editor, () => `/${key}`, label, options);
  const details = Object.entries(DETAILS).map(([key, label]) => line(key, label));
  const checklists = Object.entries(CHECKLISTS).map(([key, { title, items }]) => {
    const rating = ([item, label]) => choiceField(editor, () => `/${key}/${item}`, label, RATINGS);
    return group('section.card.checklist', Object.entries(items).map(rating), title);
  });
  return group('fieldset.form', [
    ...above,
    line('title', 'Title', { hint: 'Untitled report', classes: '.title' }),
    group('section.card.details', [...details, dateField(editor, '/date', 'Date')]),
    group('section.card', [
      textField(editor, () => '/notes', 'Notes', {
        lines: 4,
        hint: 'Shipmates can type here at the same time.',
        classes: '.notes',
      }),
    ]),
    group('div.checklists', checklists),
    findingsSection(editor),
    ...below,
    otherFields(editor),
  ]);
}

function group(selector, parts, title) {
  return {
    element: h(
      selector,
      {},
      title && h('h2', {}, title),
      parts.map((part) => part.element),
    ),
    update: () => parts.forEach((part) => part.update()),
    dispose: () => parts.forEach((part) => part.dispose?.()),
  };
}

/** Whatever other programs have written that the form has no place for. */
function otherFields(editor) {
  const json = h('pre');
  const element = h('section.card', {}, h('h2', {}, 'Other fields'), json);
  const update = () => {
    const others = Object.entries(editor.value).flatMap(([key, value]) => unshown(key, value));
    element.hidden = others.length === 0;
    json.textContent = JSON.stringify(Object.fromEntries(others), null, 2);
  };
  return { element, update };
}

function unshown(key, value) {
  if (Object.hasOwn(CHECKLISTS, key) && isObject(value)) {
    const rest = Object.entries(value).filter(
      ([item]) => !Object.hasOwn(CHECKLISTS[key].items, item),
    );
    return rest.length > 0 ? [[key, Object.fromEntries(rest)]] : [];
  }
  if (key === 'date' && typeof value === 'string')
    return h('input', { type: 'date', value }).value === value ? [] : [[key, value]];
  const isShown =
    key === 'findings'
      ? Array.isArray(value)
      : KNOWN_KEYS.includes(key) && key !== 'date' && !Object.hasOwn(CHECKLISTS, key);
  return isShown ? [] : [[key, value]];
}
