// Entries that shipmates made without seeing each other's. Choosing one writes it again.

import { h, icon, redraw, sheet } from './dom.js';
import { labelOf, wordsOf } from './layout.js';

export function conflictsSection(editor) {
  const element = h('div.conflicts', { 'aria-live': 'polite' });
  const option = (pointer, { value, author }) =>
    h(
      'button.option',
      { type: 'button', onclick: () => editor.set(pointer, value) },
      h('strong', {}, wordsOf(value)),
      h('span', {}, `by ${author}`),
    );
  const card = ({ pointer, values }) =>
    h(
      'section.conflict',
      {},
      h('h2', {}, icon('alert'), `${labelOf(pointer, editor.value)}: entries differ`),
      h('p', {}, 'Tap the one to keep. The others stay in the history.'),
      h(
        'div.options',
        {},
        values.map((entry) => option(pointer, entry)),
      ),
    );
  return {
    element,
    update: () => redraw(element, editor.conflicts, () => editor.conflicts.map(card)),
  };
}

/** The toolbar's count of conflicts. It opens them over the report, which stays where it is. */
export function conflictsButton(editor) {
  const section = conflictsSection(editor);
  let dialog = null;
  const onclick = () => (dialog = sheet('To decide', section.element));
  const element = h('button.to-decide', { type: 'button', onclick });
  const update = () => {
    const { length } = editor.absence ? [] : editor.conflicts;
    element.hidden = length === 0;
    redraw(element, length, () => [icon('alert'), h('span', {}, `${length} to decide`)]);
    section.update();
    if (length === 0) dialog?.close();
  };
  return { element, update };
}
