// Edits of a report that are stored but have no effect, because their author had been removed.

import { button, count, h, redraw } from './dom.js';

const WHY = 'Their author was removed from this space, or made a reader, before they arrived.';
const SURE =
  'Restore them for everyone? Edits of other reports that were sent with them return too.';

export function heldNotice(editor, isAdmin) {
  const element = h('div.note.held-work', { role: 'status' });
  const restore = () => confirm(SURE) && editor.admit();
  const update = () => {
    element.hidden = editor.held.length === 0;
    redraw(element, [editor.held, isAdmin()], () => [
      h(
        'p',
        {},
        h('strong', {}, `Held, and not shown: ${tally(editor.held)}. `),
        isAdmin() ? WHY : `${WHY} An administrator can restore them.`,
      ),
      isAdmin() && button('plain', 'Restore held edits', restore),
    ]);
  };
  return { element, update };
}

function tally(held) {
  const totals = new Map();
  held.forEach(({ author, changes }) => totals.set(author, (totals.get(author) ?? 0) + changes));
  return [...totals].map(([author, edits]) => `${count(edits, 'edit')} by ${author}`).join(', ');
}
