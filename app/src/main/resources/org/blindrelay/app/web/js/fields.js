// Form controls bound to places in a report. Each is an element and an update() that redraws it.
// `place` is a function, since a finding's index changes as shipmates add and remove others.

import { h } from './dom.js';
import { asText } from './layout.js';
import { moveCaret } from './text.js';

let groups = 0;

/** Browsers keep what is typed for autofill, and may send it away to check its spelling. */
export const PRIVATE = { autocomplete: 'off', spellcheck: 'false' };

export function textField(editor, place, label, { lines, hint, classes = '' } = {}) {
  const input = h(lines ? 'textarea' : 'input', {
    ...PRIVATE,
    rows: lines,
    placeholder: hint,
    oninput: () => editor.type(place(), input.value.toWellFormed(), input.selectionEnd),
    oncompositionstart: () => editor.setComposing(true),
    oncompositionend: () => editor.setComposing(false),
    onblur: () => editor.setComposing(false),
  });
  let shown = '';
  const update = () => {
    const text = asText(editor.get(place()));
    input.name = place();
    if (text === shown) return;
    shown = text;
    if (text !== input.value) replaceText(input, text);
    if (lines) fitHeight(input);
  };
  return { element: h(`label.field${classes}`, {}, h('span', {}, label), input), update };
}

export function dateField(editor, pointer, label) {
  const input = h('input', {
    type: 'date',
    name: pointer,
    onchange: () => editor.set(pointer, input.value),
  });
  const update = () => {
    const date = asText(editor.get(pointer));
    if (input.value !== date) input.value = date;
  };
  return { element: h('label.field', {}, h('span', {}, label), input), update };
}

export function choiceField(editor, place, label, choices) {
  const name = `choice-${groups++}`;
  const inputs = Object.keys(choices).map((value) =>
    h('input', { type: 'radio', name, value, onchange: () => editor.set(place(), value) }),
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
    element.classList.toggle(
      'disputed',
      editor.conflicts.some((c) => c.pointer === place()),
    );
  };
  return { element, update };
}

export function checkField(editor, place, label) {
  const input = h('input', {
    type: 'checkbox',
    onchange: () => editor.set(place(), input.checked),
  });
  const update = () => (input.checked = editor.get(place()) === true);
  return { element: h('label.check', {}, input, h('span', {}, label)), update };
}

/** Shows a shipmate's edit, keeping the caret and the selection with the words that they were at. */
function replaceText(input, text) {
  const { value: before, selectionStart, selectionEnd, selectionDirection } = input;
  input.value = text;
  if (document.activeElement === input) {
    const moved = (caret) => moveCaret(before, input.value, caret);
    input.setSelectionRange(moved(selectionStart), moved(selectionEnd), selectionDirection);
  }
}

/** For browsers that lack the style sheet's field-sizing. */
function fitHeight(area) {
  if (area.scrollHeight > area.clientHeight) area.style.minHeight = `${area.scrollHeight + 4}px`;
}
