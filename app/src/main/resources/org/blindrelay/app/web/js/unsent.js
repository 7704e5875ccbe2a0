// The warning about edits that the device has not stored, and the ways to keep them.

import { button, h, icon, redraw, saveAs, sentence } from './dom.js';
import { titleOf } from './layout.js';
import { captionOf } from './photos.js';

export function unsentWarnings(editors) {
  const element = h('div.unsent-list', { role: 'alert' });
  addEventListener('beforeunload', (event) => {
    if (editors().some((editor) => !editor.outbox.isEmpty)) event.preventDefault();
  });
  const update = () => {
    const stuck = editors().filter((editor) => editor.outbox.problem);
    const data = stuck.map(({ name, outbox, draft }) => [name, outbox.problem.message, draft?.isKept]);
    redraw(element, data, () => stuck.map(warning));
  };
  return { element, update };
}

function warning(editor) {
  const { outbox } = editor;
  const discard = () => confirm('Discard the edits that were not stored?') && editor.discard();
  const kept = editor.draft?.isKept
    ? ' This browser keeps your typing and photos, encrypted.'
    : ' They are lost if this page closes.';
  const advice = outbox.isRefused ? kept : ` They are stored as soon as it is back.${kept}`;
  return h(
    'div.unsent-warning',
    {},
    icon('alert'),
    h(
      'p',
      {},
      h(
        'strong',
        {},
        `Your latest edits to “${titleOf(editor.name, editor.value)}” are not stored. `,
      ),
      sentence(outbox.problem.message) + advice,
    ),
    h(
      'div.actions',
      {},
      outbox.isRefused && button('plain', 'Try again', () => outbox.flush()),
      button('plain', 'Save a copy', () => saveCopy(editor)),
      outbox.isRefused && button('danger', 'Discard', discard),
    ),
  );
}

function saveCopy(editor) {
  saveAs(`${editor.name}.json`, new Blob([JSON.stringify(editor.value, null, 2)]));
  for (const { name, file } of editor.outbox.writes) {
    if (file) saveAs(captionOf(name), new Blob([file]));
  }
}
