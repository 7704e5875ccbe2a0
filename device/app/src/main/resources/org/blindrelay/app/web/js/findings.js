// The list of findings.

import { button, h, iconButton, keyed } from './dom.js';
import { checkField, choiceField, lineField, textField } from './fields.js';
import { SEVERITIES, asText, findingsOf } from './layout.js';
import { isObject } from './patch.js';

export function findingsSection(editor) {
  const list = h('div.findings');
  const show = keyed(list, (key) => (key.startsWith('plain') ? plainFinding : finding)(editor));
  let keys = [];
  const focusedRow = () =>
    [...list.children].findIndex((each) => each.contains(document.activeElement));
  const row = () => (focusedRow() < 0 ? null : `/findings/${focusedRow()}`);
  const starts = new Map();
  /** The key that the row with the focus has among these findings, where the device found it. */
  const successor = (findings, index) => {
    const [key, all] = [keys[focusedRow()], keysOf(findings, starts)];
    return all[index]?.kind === key.kind ? all[index] : soleLike(key, keys, all);
  };
  const isTyping = () => document.activeElement.matches('textarea, input:not([type])');
  const losesRow = (value, index) =>
    row() !== null && (isTyping() || editor.isKeepingRow) && !successor(findingsOf(value), index);
  list.addEventListener('focusin', () => Object.assign(editor, { row, losesRow }));
  list.addEventListener('focusout', () => {
    if (editor.isKeepingRow) setTimeout(() => editor.refresh());
  });
  const update = () => {
    const findings = findingsOf(editor.value);
    const key = keys[focusedRow()];
    if (key && editor.movedRow !== undefined) {
      // Renumbers its like, so that the row keeps its name, or no other gets it.
      const now = successor(findings, editor.movedRow);
      const shift = now ? key.number - now.number : keys.length;
      starts.set(key.kind, (starts.get(key.kind) ?? 0) + shift);
    }
    editor.movedRow = undefined;
    keys = keysOf(findings, starts);
    const names = keys.map(({ kind, number }) => `${kind} ${number}`);
    show(names).forEach((view, index) => view.update(index));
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
function keysOf(findings, starts) {
  const repeats = new Map(starts);
  return findings.map((item) => {
    const kind = kindOf(item);
    repeats.set(kind, (repeats.get(kind) ?? 0) + 1);
    return { kind, number: repeats.get(kind), id: item?.id, json: JSON.stringify(item) };
  });
}

/** A row that was written anew, as by an undo, is known by an id or a content that no other has. */
function soleLike(key, before, now) {
  const sole = (isLike) =>
    [before, now].every((keys) => keys.filter(isLike).length === 1) ? now.find(isLike) : undefined;
  const byId = key.id === undefined ? undefined : sole(({ kind }) => kind === key.kind);
  return byId ?? sole(({ json }) => json === key.json);
}

function kindOf(item) {
  return isObject(item) ? `id ${asText(item.id)}` : 'plain';
}

function finding(editor) {
  return card(editor, (place) => [
    textField(editor, () => `${place()}/text`, 'What was found', { lines: 2, classes: '.wide' }),
    lineField(editor, () => `${place()}/location`, 'Location', { hint: 'Frame, tank or deck' }),
    choiceField(editor, () => `${place()}/severity`, 'Severity', SEVERITIES),
    checkField(editor, () => `${place()}/closed`, 'Rectified'),
    otherMembers(editor, place),
  ]);
}

/** Whatever other programs have written in a finding that the form has no place for. */
function otherMembers(editor, place) {
  const element = h('pre.wide');
  const update = () => {
    const { id, text, location, severity, closed, ...others } = editor.get(place());
    if (closed !== undefined && typeof closed !== 'boolean') others.closed = closed;
    element.hidden = Object.keys(others).length === 0;
    element.textContent = JSON.stringify(others, null, 2);
  };
  return { element, update };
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
