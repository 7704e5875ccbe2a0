// Form controls bound to places in a report. Each is an element and an update() that redraws it.
// `place` is a function, since a finding's index changes as shipmates add and remove others.

import { h } from './dom.js';
import { holdKeysAfterUndo } from './keys.js';
import { asText } from './layout.js';
import { asInField, moveCaret } from './text.js';

let groups = 0;

/**
 * Text of several lines, which shipmates can type together. If one overwrites it meanwhile, the
 * user's own version carries on until the field is left: a key must not settle that conflict.
 */
export function textField(editor, place, label, { lines, ...options }) {
  let entry = null;
  let isAside = false;
  let hasTyped = false;
  const area = h('textarea', {
    rows: lines,
    oninput: () => {
      const typed = [area.value.toWellFormed(), area.selectionEnd];
      hasTyped = true;
      if (isAside) editor.typeAside(entry, place(), ...typed);
      else editor.type(place(), ...typed);
    },
    onblur: () => isAside && update(),
    onfocus: () => {
      editor.selection = selection;
      editor.isTypingAside = () => isAside && document.activeElement === area;
    },
  });
  const selection = () => {
    if (document.activeElement !== area) return null;
    const { value: text, selectionStart, selectionEnd } = area;
    const [from, to] = [selectionStart, selectionEnd].map((at) => [...text.slice(0, at)].length);
    return { text, pointer: place(), from, to };
  };
  const field = typedField(editor, place, label, area, options);
  const update = () => {
    const isOverwritten = ![undefined, 'text'].includes(editor.conflictAt(place())?.kind);
    isAside = isOverwritten && document.activeElement === area;
    isAside &&= entry !== null && hasTyped;
    if (!isAside) entry = isOverwritten ? null : editor.entryAt(place());
    if (field.show(isAside ? entry.text : asText(editor.get(place())))) fitHeight(area);
  };
  return { element: field.element, update };
}

/** One line is one value: shipmates who both fill it in get a conflict, never a blend. */
export function lineField(editor, place, label, options) {
  let entry = null;
  const input = h('input', {
    oninput: () => (entry = editor.typeLine(place(), input.value.toWellFormed(), entry)),
    onblur: () => {
      entry = null;
      update();
    },
  });
  const field = typedField(editor, place, label, input, options);
  const update = () =>
    field.show(editor.rivalOf(place(), entry) ? entry.text : asText(editor.get(place())));
  return { element: field.element, update };
}

function typedField(editor, place, label, input, { hint = '', classes = '' } = {}) {
  input.placeholder = hint;
  input.addEventListener('compositionstart', () => editor.setComposing(true));
  input.addEventListener('compositionend', () => editor.setComposing(false));
  input.addEventListener('blur', () => editor.setComposing(false));
  holdKeysAfterUndo(editor, input);
  const element = h(`label.field${classes}`, {}, h('span', {}, label), input);
  let shown = '';
  /** Returns whether the text is new. */
  const show = (text) => {
    input.name = place();
    markDispute(element, editor, place());
    if (text === shown) return false;
    shown = text;
    if (asInField(text) !== input.value) replaceText(input, text, editor.movedSelection);
    return true;
  };
  return { element, show };
}

function markDispute(element, editor, pointer) {
  element.classList.toggle('disputed', editor.conflictAt(pointer) !== undefined);
}

export function dateField(editor, pointer, label) {
  let isHalfTyped = false;
  let entry = null;
  const input = h('input', {
    type: 'date',
    name: pointer,
    // A browser reports a date after each digit, so 2027 comes as the years 2, 20 and 202 first.
    onchange: () => {
      isHalfTyped = input.value.startsWith('0') || input.validity.badInput;
      if (!isHalfTyped || document.activeElement !== input) store();
    },
    // Like a word that is being composed, a part of a date is an edit of the version before it.
    onkeydown: ({ key }) => /^\d$/.test(key) && editor.setComposing(true),
    onkeyup: () => editor.setComposing(isHalfTyped || input.validity.badInput),
    onblur: () => {
      if (isHalfTyped) store();
      editor.setComposing(false);
      entry = null;
      update();
    },
  });
  const store = () => {
    isHalfTyped = false;
    if (input.value !== shown()) entry = editor.typeLine(pointer, input.value, entry);
  };
  const shown = () => (editor.rivalOf(pointer, entry) ? entry.text : editor.get(pointer));
  const element = h('label.field', {}, h('span', {}, label), input);
  const update = () => {
    const date = asText(shown());
    if (input.value !== date && !isHalfTyped) input.value = date;
    markDispute(element, editor, pointer);
  };
  return { element, update };
}

export function choiceField(editor, place, label, choices) {
  const name = `choice-${groups++}`;
  const choose = (value) => {
    if (editor.get(place()) !== value || editor.conflictAt(place())) editor.set(place(), value);
  };
  const inputs = Object.keys(choices).map((value) =>
    h('input', { type: 'radio', name, value, onclick: () => choose(value) }),
  );
  const options = inputs.map((input) =>
    h(`label.${input.value}`, {}, input, h('span', {}, choices[input.value])),
  );
  const other = h('small');
  const element = h(
    'div.choice',
    { role: 'radiogroup', 'aria-label': label },
    h('span.choice-label', {}, label, other),
    h('div.segments', {}, options),
  );
  const update = () => {
    const value = editor.get(place());
    inputs.forEach((input) => (input.checked = input.value === value));
    other.textContent = inputs.some((input) => input.checked) ? '' : asText(value);
    markDispute(element, editor, place());
  };
  return { element, update };
}

export function checkField(editor, place, label) {
  const input = h('input', {
    type: 'checkbox',
    onchange: () => editor.set(place(), input.checked),
  });
  const element = h('label.check', {}, input, h('span', {}, label));
  const update = () => {
    input.checked = editor.get(place()) === true;
    markDispute(element, editor, place());
  };
  return { element, update };
}

/**
 * Shows a shipmate's edit, with the selection where the device has `found` it. Text that was
 * overwritten has no letter in common with the old, and there it stays with equal words.
 */
function replaceText(input, text, found) {
  const { value: before, selectionStart, selectionEnd, selectionDirection } = input;
  input.value = text;
  if (document.activeElement !== input) return;
  const shown = (at) => asInField([...text].slice(0, at).join('')).length;
  const [start, end] =
    found?.text === before
      ? [found.from, found.to].map(shown)
      : [selectionStart, selectionEnd].map((caret) => moveCaret(before, input.value, caret));
  input.setSelectionRange(start, end, selectionDirection);
}

/** For browsers that lack the style sheet's field-sizing. */
function fitHeight(area) {
  if (area.scrollHeight > area.clientHeight) area.style.minHeight = `${area.scrollHeight + 4}px`;
}
