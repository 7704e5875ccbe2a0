// A report's history, and any past version of it.

import { call, lines } from './api.js';
import { differences } from './differences.js';
import { button, count, fill, h, moment, reportSheet, sentence } from './dom.js';
import { Editor } from './editor.js';
import { reportForm } from './form.js';
import { captionOf, labelOf } from './layout.js';
import { Timeline } from './timeline.js';

const REVISIONS = 1000;
const ROWS = 30;
const DISPUTED = 'This version had conflicts, and may show a mix that nobody wrote';
const VERBS = { 'edit text': 'Typed in', set: 'Set', remove: 'Removed', 'insert into': 'Added to' };

export function showHistory(editor, mayEdit) {
  const body = h('div', {}, h('p.muted', {}, 'Reading the history…'));
  const dialog = reportSheet('History', body);
  const fail = (error) => fill(body, h('p.problem', { role: 'alert' }, sentence(error.message)));
  const versionsAt = (at) => lines('POST', editor.path('versions'), { at });
  const keyOf = (row) => [row.before, row.after].join(' ');
  const described = new Map();
  let [timeline, heads, total, fetched, wanted] = [null, [], 0, 0, ROWS];

  async function showList() {
    // The last row may be only part of a spell until the one below it is known.
    while (!timeline || (!timeline.isComplete && timeline.rows().length <= wanted)) {
      const page = await call(
        'GET',
        `${editor.path('history')}?skip=${fetched}&limit=${REVISIONS}`,
      );
      if (!timeline)
        [timeline, heads, total] = [new Timeline(page.tips, editor.value), page.heads, page.total];
      timeline.add(page.revisions);
      fetched += page.revisions.length;
      if (fetched >= page.total) break;
    }
    const all = timeline.rows();
    const rows = all.slice(0, wanted);
    const unread = rows.filter((row) => !described.has(keyOf(row))).reverse();
    while (unread.length > 0) await describe(unread.splice(0, ROWS));
    const earlier = () => {
      wanted += ROWS;
      showList().catch(fail);
    };
    fill(
      body,
      h('p.muted', {}, `${count(total, 'change')}, latest first.`),
      h('ol.history', {}, rows.map(item)),
      all.length > wanted && button('plain', 'Show earlier changes', earlier),
    );
  }

  async function describe(rows) {
    const keys = [...new Set(rows.flatMap((row) => [row.before.join(), row.after.join()]))];
    const versions = await versionsAt(keys.map((key) => key.split(',').filter(Boolean)));
    const at = (changes) => versions[keys.indexOf(changes.join())];
    for (const row of rows) {
      const found = row.before.length > 0 ? differences(at(row.before), at(row.after)) : [];
      described.set(keyOf(row), found.length > 0 ? found : [summarize(row.revisions[0], editor)]);
    }
  }

  function item(row, index) {
    const [{ author, person, held, written_at: written, stored_by: stored }] = row.revisions;
    const detail = [
      person ? `${person} (${author})` : author,
      row.revisions.length > 1 && count(row.revisions.length, 'edit'),
      written && `${moment(written)} by its clock`,
      stored && `on the servers by ${moment(stored)}, they say`,
      held && 'held, without effect',
      index === 0 && 'the present report',
    ];
    return h(
      'li',
      {},
      h(
        'button',
        { type: 'button', onclick: () => showVersion(row, index === 0).catch(fail) },
        first(3, described.get(keyOf(row))).map((line) => h('strong', {}, line)),
        h('span', {}, detail.filter(Boolean).join(' · ')),
      ),
    );
  }

  async function showVersion(row, isPresent) {
    const [version, present] = await versionsAt([row.version, heads]);
    const form = pastForm(editor, version);
    const goBack = () => {
      if (editor.mayGoOn()) editor.goBack(row.version, heads);
      dialog.close();
    };
    const split = () => {
      timeline.split(row);
      showList().catch(fail);
    };
    const mayGoBack = mayEdit() && !isPresent && !present.deleted;
    const effects = first(8, differences(present, { ...version, deleted: false }));
    const disputed = version.disputed?.map((pointer) => labelOf(pointer, version.value));
    const actions = [
      button('plain', 'All changes', () => showList().catch(fail), 'back'),
      row.revisions.length > 1 && button('plain', `List its ${row.revisions.length} edits`, split),
      mayGoBack && button('primary', 'Go back to this version', goBack),
    ];
    fill(
      body,
      h('div.actions', {}, actions),
      h('p.muted', {}, isPresent ? 'The present report.' : 'The report without the later changes.'),
      mayGoBack &&
        effects.length > 0 &&
        h(
          'div.note',
          {},
          h('strong', {}, 'Going back would be this change:'),
          effects.map((line) => h('p', {}, line)),
        ),
      disputed && h('p.problem', {}, `${DISPUTED}: ${disputed.join('; ')}.`),
      form.element,
    );
    form.update();
    body.parentElement.scrollTop = 0;
  }

  showList().catch(fail);
}

/** A form that shows an earlier version, and cannot be edited. */
export function pastForm({ space, name }, { value, attachments }, pictureOf = () => null) {
  const past = Object.assign(new Editor(space, name), { value, isPast: true });
  const form = reportForm(past, { photos: photoNames(attachments, pictureOf) });
  form.element.disabled = true;
  return form;
}

function first(most, all) {
  return all.length <= most
    ? all
    : [...all.slice(0, most - 1), `and ${all.length - most + 1} more`];
}

function photoNames(names, pictureOf) {
  const captions = names.flatMap((name) => [h('p', {}, captionOf(name)), pictureOf(name)]);
  const element = h(
    'section.card',
    { hidden: names.length === 0 },
    h('h2', {}, 'Photos'),
    captions,
  );
  return { element, update: () => {} };
}

/** For a change that shows no difference, such as one that is held. */
function summarize({ summary, dependencies }, { value }) {
  if (dependencies.length === 0) return 'Created the report';
  const phrase = (whole, verb, pointer) => `${VERBS[verb]} ${labelOf(pointer, value)}`;
  const text = summary
    .replace(/(edit text|set|remove|insert into) (\/[^, ]*)/g, phrase)
    .replace(/\d{13}-[0-9a-f]{4} /g, '');
  return text.charAt(0).toUpperCase() + text.slice(1);
}
