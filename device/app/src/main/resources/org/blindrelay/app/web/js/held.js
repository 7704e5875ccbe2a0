// Edits of a report that are stored but have no effect, because their author had been removed.

import { call } from './api.js';
import { button, count, h, redraw, reportSheet } from './dom.js';

const WHY = 'Their author was removed from this space, or made a reader, before they arrived.';
const SURE = 'Restore them for everyone?';
const LIST_IN_REFUSAL = /other edits would take effect too: \[(.*)\]; see /s;

export function heldNotice(editor, isAdmin) {
  const element = h('div.note.held-work', { role: 'status' });
  const restore = () => confirm(SURE) && admit(editor);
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

/** The device refuses if other edits would return too. Only the user can then go on. */
async function admit(editor) {
  const bundles = editor.held.map(({ bundle }) => bundle);
  try {
    await call('POST', editor.path('admit'), { bundles });
    editor.refresh();
  } catch (error) {
    const [, edits] = error.message.match(LIST_IN_REFUSAL) ?? [];
    if (edits) offerAll(editor, bundles, edits);
    else editor.remark(`The edits may still be held: ${error.message}`);
  }
}

function offerAll(editor, bundles, edits) {
  const dialog = reportSheet(
    'Other edits would return too',
    h('p', {}, 'Nothing has been restored. These edits can only return together:'),
    h('p.note', {}, edits),
    button('primary', 'Restore all of these', () => {
      editor.admit(bundles);
      dialog.close();
    }),
  );
}

function tally(held) {
  const totals = new Map();
  held.forEach(({ author, changes }) => totals.set(author, (totals.get(author) ?? 0) + changes));
  return [...totals].map(([author, edits]) => `${count(edits, 'edit')} by ${author}`).join(', ');
}
