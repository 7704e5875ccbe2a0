// The list of findings.

import { button, h, iconButton, keyed } from './dom.js';
import { checkField, choiceField, lineField, textField } from './fields.js';
import { SEVERITIES, asText, findingsOf } from './layout.js';
import { isObject } from './patch.js';

const REMOVED = 'The finding that you were typing in has been removed. The history still has it.';

export function findingsSection(editor) {
  const list = h('div.findings');
  const show = keyed(list, (key) => (key.startsWith('plain') ? plainFinding : finding)(editor));
  const update = () => {
    const field = list.querySelector('textarea:focus, input:not([type]):focus');
    show(keysOf(findingsOf(editor.value))).forEach((view, index) => view.update(index));
    if (field && !field.isConnected && !editor.keysAfterUndo) editor.remark(REMOVED);
  };
  const add = () => {
    if (!Array.isArray(editor.value.findings)) editor.set('/findings', []);
    const value = {
      id: crypto.randomUUID().slice(0, 13),
      text: '',
      location: '',
      severity: 'minor',
    };
    editor.edit({ op: 'add', path: '/findings/-', value });
    update();
    list.lastChild.querySelector('textarea').focus();
  };
  const adder = button('add', 'Add finding', add, 'plus');
  return { element: h('section.card', {}, h('h2', {}, 'Findings'), list, adder), update };
}

/** Names each finding, so that its fields stay in place while others come and go. */
function keysOf(findings) {
  const repeats = new Map();
  return findings.map((item) => {
    const key = isObject(item) ? `id ${asText(item.id)}` : 'plain';
    repeats.set(key, (repeats.get(key) ?? 0) + 1);
    return `${key} ${repeats.get(key)}`;
  });
}

function finding(editor) {
  return card(editor, (place) => [
    textField(editor, () => `${place()}/text`, 'What was found', { lines: 2, classes: '.wide' }),
    lineField(editor, () => `${place()}/location`, 'Location', { hint: 'Frame, tank or deck' }),
    choiceField(editor, () => `${place()}/severity`, 'Severity', SEVERITIES),
    checkField(editor, () => `${place()}/closed`, 'Rectified'),
  ]);
}

/** A finding that another program wrote as one value. */
function plainFinding(editor) {
  return card(editor, (place) => [
    textField(editor, place, 'What was found', { lines: 2, classes: '.wide' }),
  ]);
}

function card(editor, fieldsAt) {
  let pointer;
  const fields = fieldsAt(() => pointer);
  const heading = h('h3');
  const remove = iconButton('Remove finding', 'trash', () => {
    element.querySelector(':focus')?.blur();
    editor.edit({ op: 'remove', path: pointer });
  });
  const element = h(
    'article.finding',
    {},
    h('header', {}, heading, remove),
    fields.map((field) => field.element),
  );
  const update = (index) => {
    pointer = `/findings/${index}`;
    heading.textContent = `Finding ${index + 1}`;
    element.dataset.severity =
      editor.get(`${pointer}/closed`) === true ? '' : asText(editor.get(`${pointer}/severity`));
    fields.forEach((field) => field.update());
  };
  return { element, update };
}
