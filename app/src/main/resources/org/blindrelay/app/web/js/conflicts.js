// Entries that shipmates made without seeing each other's. Choosing one writes it again.

import { h, icon, redraw } from './dom.js';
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
      h('h2', {}, icon('alert'), `${labelOf(pointer)}: entries differ`),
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
