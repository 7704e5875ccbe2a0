// A report's history, and any past version of it.

import { call } from './api.js';
import { button, count, fill, h, sentence, sheet } from './dom.js';
import { Editor } from './editor.js';
import { reportForm } from './form.js';
import { labelOf } from './layout.js';

const PAGE = 1000;
const VERBS = { 'edit text': 'Typed in', set: 'Set', remove: 'Removed', 'insert into': 'Added to' };

export function showHistory(editor, canWrite) {
  const body = h('div');
  const dialog = sheet('History', body);
  const fail = (error) => fill(body, h('p.problem', { role: 'alert' }, sentence(error.message)));
  const revisions = [];
  let total = 0;

  async function loadMore() {
    const page = await call(
      'GET',
      `${editor.path('history')}?skip=${revisions.length}&limit=${PAGE}`,
    );
    revisions.push(...page.revisions);
    total = page.total;
    showList();
  }

  function showList() {
    const more =
      revisions.length < total &&
      button('plain', 'Show earlier changes', () => loadMore().catch(fail));
    fill(
      body,
      h('p.muted', {}, `${count(total, 'change')}, latest first.`),
      h('ol.history', {}, runs(revisions).map(row)),
      more,
    );
  }

  function row({ latest, length }) {
    const detail = [
      latest.author,
      length > 1 && count(length, 'edit'),
      latest.held && 'held, without effect',
    ];
    return h(
      'li',
      {},
      h(
        'button',
        { type: 'button', onclick: () => showVersion(latest).catch(fail) },
        h('strong', {}, describe(latest)),
        h('span', {}, detail.filter(Boolean).join(' · ')),
      ),
    );
  }

  async function showVersion({ id, author }) {
    const past = new Editor(editor.space, editor.name);
    past.value = (await call('GET', editor.path('history', id))).value;
    const form = reportForm(past);
    form.element.disabled = true;
    const restore = () => {
      editor.edit({ op: 'replace', path: '', value: past.value });
      dialog.close();
    };
    const actions = [
      button('plain', 'All changes', showList, 'back'),
      canWrite && button('primary', 'Go back to this version', restore),
    ];
    fill(
      body,
      h('div.actions', {}, actions),
      h('p.muted', {}, `As ${author} saw it after this change. Photos are not shown.`),
      form.element,
    );
    form.update();
  }

  loadMore().catch(fail);
}

/** Joins each run of like changes by one author, such as the keystrokes of a sentence. */
function runs(revisions) {
  const joined = [];
  for (const revision of revisions) {
    const run = joined.at(-1);
    const alike = ['device', 'summary', 'held'].every((key) => run?.latest[key] === revision[key]);
    if (alike) run.length++;
    else joined.push({ latest: revision, length: 1 });
  }
  return joined;
}

function describe({ summary, dependencies }) {
  if (dependencies.length === 0) return 'Created the report';
  const phrase = (whole, verb, pointer) => `${VERBS[verb]} ${labelOf(pointer)}`;
  const text = summary
    .replace(/(edit text|set|remove|insert into) (\/[^, ]*)/g, phrase)
    .replace(/\d{13}-[0-9a-f]{4} /g, '');
  return text.charAt(0).toUpperCase() + text.slice(1);
}
