// The searchable list of a space's reports, newest first.

import { call, path } from './api.js';
import { reportImporter } from './csv.js';
import { button, count, h, icon, keyed, redraw, sentence, sheet } from './dom.js';
import { saveAs } from './host.js';
import { asText, openFindings, titleOf } from './layout.js';
import { openManagement } from './manage.js';
import { exportFound, search as find } from './search.js';
import { badge } from './status.js';
import { inOwnWords, withTab, withTitle } from './warnings.js';

const PAGE = 50;
const MAX_ROWS = 1000;
const PAUSE_MS = 100;
const FILTERS = {
  All: {},
  'Not saved': { not: { status: 'saved' } },
  'To decide': { has_conflicts: true },
  Submitted: { review: 'submitted' },
  Returned: { review: 'returned' },
  Signed: { sign_off: 'signed' },
  Amended: { sign_off: 'amended' },
  // No query finds these, so each has a call of its own.
  Held: 'held',
  Deleted: 'deleted',
};
const DELETED_TOO = { 'Not saved': { unsaved: true }, 'To decide': { undecided: true } };

export function reportList({ onOpen, onNew, onImported, statusOf, unsent }) {
  let [space, current, filter, limit] = [null, null, 'All', PAGE];
  let [spaces, administers] = [[], false];
  let [rows, answered, stale, loading] = [[], null, false, false];

  const restart = () => {
    limit = PAGE;
    refresh();
  };
  const search = h('input', {
    type: 'search',
    placeholder: 'Search reports',
    'aria-label': 'Search reports',
    oninput: restart,
  });
  const everywhere = h('input', { type: 'checkbox', onchange: restart });
  const scope = h('label.scope', { hidden: true }, everywhere, 'Search all spaces');
  const chips = Object.keys(FILTERS).map((name) => {
    const onchange = () => {
      filter = name;
      search.disabled = typeof FILTERS[name] === 'string';
      restart();
    };
    return h(
      'label',
      {},
      h('input', { type: 'radio', name: 'filter', checked: name === filter, onchange }),
      h('span', {}, name),
    );
  });
  const list = h('div.rows');
  const show = keyed(list, (key) => ({
    element: h('button.row', { type: 'button', onclick: () => onOpen(...JSON.parse(key)) }),
  }));
  const footer = h('p.muted', { role: 'status' });
  const more = button('plain', 'Show more', () => {
    limit += PAGE;
    refresh();
  });
  const exporter = button('link', 'Export list', () =>
    exportFound(space, search.value, FILTERS[filter]).then(
      (bytes) => saveAs('reports.csv', bytes),
      async ({ message }) => sheet('Nothing was exported', h('p.problem', { role: 'alert' }, await withTitle(space, message))),
    ),
  );
  more.hidden = exporter.hidden = true;
  const adder = button('primary', 'New report', onNew, 'plus');
  const importer = reportImporter(
    () => space,
    () => [onImported, refresh].forEach((then) => then()),
  );
  const manager = button('link', 'Forms and approvers', () => openManagement(space, administers));
  adder.hidden = importer.hidden = manager.hidden = true; // Until a space is selected.
  const element = h(
    'nav.list',
    { 'aria-label': 'Reports' },
    h('header', {}, h('h1', {}, 'Reports'), adder),
    h('label.search', {}, icon('search'), search),
    scope,
    h('div.segments', { role: 'radiogroup', 'aria-label': 'Show' }, chips),
    h('div.scroll', {}, list, footer, more),
    h('footer.actions', {}, exporter, importer, manager),
  );

  async function refresh() {
    stale = true;
    if (loading) return;
    loading = true;
    while (stale && space !== null) {
      stale = false;
      await load(space).catch(fail);
      await new Promise((resume) => setTimeout(resume, PAUSE_MS));
    }
    loading = false;
  }

  async function load(asked) {
    const wanted = { limit, select: ['title', 'vessel', 'date', 'findings', '$form'] };
    const [asks, deletedOnes] = [question(), !search.value && DELETED_TOO[filter]];
    const isEverywhere = searchesEverywhere();
    const covered = isEverywhere ? spaces : [asked];
    const result = await (typeof FILTERS[filter] === 'string'
      ? gather(covered, FILTERS[filter], wanted)
      : find(isEverywhere ? null : asked, search.value, FILTERS[filter], wanted));
    if (deletedOnes) {
      const body = { ...wanted, ...deletedOnes };
      const deleted = await gather(covered, 'deleted', body);
      result.rows.push(...deleted.rows.map((row) => ({ ...row, isDeleted: true })));
      result.total += deleted.total;
    }
    const warnings = isEverywhere ? result.warnings.map(withTab) : await inOwnWords(asked, result.warnings);
    if (asked !== space) return;
    [rows, answered] = [result.rows, asks];
    more.hidden = rows.length >= result.total || limit >= MAX_ROWS;
    exporter.hidden = rows.length === 0 || isEverywhere || search.disabled;
    footer.textContent = [tally(result.total), ...warnings].join(' ');
    draw();
  }

  function searchesEverywhere() {
    return everywhere.checked && spaces.length > 1;
  }

  function question() {
    return `${filter} ${searchesEverywhere()} ${search.value}`;
  }

  /** The rows may stay only if they are what is asked for. */
  function fail(error) {
    footer.textContent = sentence(error.message);
    if (answered === question()) return;
    [rows, answered, more.hidden] = [[], null, true];
    draw();
  }

  /** No query finds what only the browser has. */
  function listsAllUnsaved() {
    return filter === 'Not saved' && !search.value;
  }

  function tally(total) {
    if (total > rows.length) return `${rows.length} of ${count(total, 'report')}.`;
    if (total > 0) return `${count(total, 'report')}.`;
    return search.value || filter !== 'All' ? 'No report matches.' : 'No reports yet.';
  }

  function draw() {
    const all = new Map(rows.map((row) => [keyOf(row), row]));
    for (const { space: its, name, value } of listsAllUnsaved() ? unsent() : []) {
      const row = { space: its, name, value, status: 'storing' };
      if ((its === space || searchesEverywhere()) && !all.has(keyOf(row))) all.set(keyOf(row), row);
    }
    footer.hidden = rows.length === 0 && all.size > 0;
    const listed = [...all.values()];
    show([...all.keys()]).forEach(({ element: item }, index) => {
      const { name, space: itsSpace, status } = listed[index];
      const elsewhere = itsSpace !== space && itsSpace;
      const row = { ...listed[index], elsewhere, status: statusOf(name, itsSpace) ?? status };
      item.setAttribute('aria-current', !elsewhere && name === current);
      redraw(item, [row, titleOf(name, row.value)], () => summary(row));
    });
  }

  /** Shows a space, with one report marked as open. */
  function select(newSpace, name, { canWrite, isAdmin, isAdministrator, allSpaces }) {
    scope.hidden = allSpaces.length <= 1;
    const moved = newSpace !== space || (everywhere.checked && String(allSpaces) !== String(spaces));
    // A search of all spaces finds the same from each, so opening a hit must not lose the place.
    const keepsRows = searchesEverywhere() && String(allSpaces) === String(spaces);
    [space, current, spaces] = [newSpace, name, allSpaces];
    adder.hidden = importer.hidden = !canWrite;
    manager.hidden = !isAdmin;
    administers = isAdministrator;
    if (moved && keepsRows) refresh();
    else if (moved) {
      rows = [];
      footer.textContent = 'Loading reports…';
      restart();
    }
    draw();
  }

  const showsAny = (isSought) => rows.some(({ status }) => isSought(status));
  return { element, select, refresh, searchesEverywhere, showsAny, isLoading: () => loading };
}

/** The held or the deleted reports of these spaces. */
async function gather(spaces, kind, body) {
  const all = { rows: [], total: 0, warnings: [] };
  for (const space of spaces) {
    const { rows, total, warnings } = await call('POST', path('spaces', space, kind), body);
    all.rows.push(...rows.slice(0, body.limit - all.rows.length));
    all.total += total;
    all.warnings.push(...warnings);
  }
  return all;
}

function keyOf({ space, name }) {
  return JSON.stringify([space, name]);
}

function summary({ name, value, status, has_conflicts: disputed, review, isDeleted, elsewhere }) {
  const open = openFindings(value).length;
  const facts = [asText(value.vessel), asText(value.date), open > 0 && count(open, 'open finding')];
  return [
    h('strong', {}, titleOf(name, value)),
    h('span.muted', {}, [elsewhere && `In ${elsewhere}`, isDeleted && 'Deleted', ...facts].filter(Boolean).join(' · ')),
    h('span.badges', {}, badge(status), disputed && badge('undecided'), ['submitted', 'returned'].includes(review) && badge(review)),
  ];
}
