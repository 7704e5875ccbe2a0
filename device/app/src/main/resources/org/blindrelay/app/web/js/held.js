// Edits of a report that are stored but have no effect, because their author had been removed.

import { call, path } from './api.js';
import { button, count, fill, h, redraw, reportSheet, sentence } from './dom.js';
import { pastForm } from './history.js';
import { labelOf, titleOf } from './layout.js';

const WHY = 'Their author was removed from this space, or made a reader, before they arrived.';
const SURE = 'Restore them for everyone?';
const MAX_TITLED = 50;
const LIST_IN_REFUSAL = /other edits would take effect too: \[(.*)\]; see /s;

export function heldNotice(editor, isAdmin) {
  const element = h('div.note.held-work', { role: 'status' });
  const inline = h('div.held-version');
  const restore = () => confirm(SURE) && admit(editor);
  const update = () => {
    // A report with nothing else to show has room for them.
    const isAllHeld = editor.absence?.code === 'not_found' && editor.held.length > 0;
    redraw(inline, [isAllHeld, editor.held], () => isAllHeld && asIfRestored(editor));
    element.hidden = editor.held.length === 0;
    inline.hidden = !isAllHeld;
    redraw(element, [editor.held, isAdmin(), isAllHeld], () => [
      h(
        'p',
        {},
        h('strong', {}, `Held, and ${isAllHeld ? 'without effect' : 'not shown'}: ${tally(editor.held)}. `),
        isAdmin() ? WHY : `${WHY} An administrator can restore them.`,
      ),
      !isAllHeld && button('plain', 'Read them', () => reportSheet('Held edits', asIfRestored(editor))),
      isAdmin() && button('plain', 'Restore held edits', restore),
    ]);
  };
  return { elements: [element, inline], update };
}

function asIfRestored(editor) {
  const element = h('div.fields', {}, h('p.muted', {}, 'Reading the held edits…'));
  const show = (version) => {
    const form = pastForm(editor, version);
    const disputed = version.disputed?.map((pointer) => labelOf(pointer, version.value));
    fill(
      element,
      h('p.muted', {}, `The report as it would be with them${version.deleted ? ', which is deleted' : ''}.`),
      disputed && h('p.problem', {}, `It would need a decision on: ${disputed.join('; ')}.`),
      form.element,
    );
    form.update();
  };
  call('GET', editor.path('if-admitted')).then(show, (error) =>
    fill(element, h('p.problem', {}, sentence(error.message))),
  );
  return element;
}

/** The device refuses if other edits would return too. Only the user can then go on. */
async function admit(editor) {
  const bundles = editor.held.map(({ bundle }) => bundle);
  try {
    await call('POST', editor.path('admit'), { bundles });
    editor.refresh();
  } catch (error) {
    const [, edits] = error.message.match(LIST_IN_REFUSAL) ?? [];
    if (edits) offerAll(editor, bundles, await inLines(editor.space, edits).catch(() => [edits]));
    else editor.remark(`The edits may still be held: ${error.message}`);
  }
}

/** The device's list of edits, with each on a line of its own, and titles for its reports' names. */
async function inLines(space, edits) {
  const { rows } = await call('POST', path('spaces', space, 'held'), { select: [], limit: MAX_TITLED });
  let text = `, ${edits}`;
  for (const { name } of rows.filter((row) => text.includes(`, ${row.name}: `))) {
    const { value } = await call('GET', path('spaces', space, 'documents', name, 'if-admitted'));
    text = text.replaceAll(`, ${name}: `, () => `\n${titleOf(name, value)}: `);
  }
  return text.replace(/^(, |\n)/, '').split('\n');
}

function offerAll(editor, bundles, lines) {
  const dialog = reportSheet(
    'Other edits would return too',
    h('p', {}, 'Nothing has been restored. These edits can only return together:'),
    h('div.note', {}, lines.map((line) => h('p', {}, line))),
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
