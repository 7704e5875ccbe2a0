// The searchable list of a space's reports, newest first.

import { call, path } from './api.js';
import { button, count, h, icon, keyed, redraw, sentence } from './dom.js';
import { asText, openFindings, titleOf } from './layout.js';
import { badge } from './status.js';

const PAGE = 50;
const MAX_ROWS = 1000;
const PAUSE_MS = 100;
const INDEXES = { 'app-words': { text: [''] }, 'app-date': { field: '/date' } };
const FILTERS = {
  All: {},
  'Not saved': { not: { status: 'saved' } },
  'To decide': { has_conflicts: true },
  // No query finds these, so each has a call of its own.
  Held: 'held',
  Deleted: 'deleted',
};

export function reportList({ onOpen, onNew, statusOf, unsent }) {
  const declared = new Set();
  let [space, current, filter, limit] = [null, null, 'All', PAGE];
  let [rows, stale, loading] = [[], false, false];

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
  const show = keyed(list, (name) => ({
    element: h('button.row', { type: 'button', onclick: () => onOpen(name) }),
  }));
  const footer = h('p.muted', { role: 'status' });
  const more = button('plain', 'Show more', () => {
    limit += PAGE;
    refresh();
  });
  more.hidden = true;
  const adder = button('primary', 'New report', onNew, 'plus');
  const element = h(
    'nav.list',
    { 'aria-label': 'Reports' },
    h('header', {}, h('h1', {}, 'Reports'), adder),
    h('label.search', {}, icon('search'), search),
    h('div.segments', { role: 'radiogroup', 'aria-label': 'Show' }, chips),
    h('div.scroll', {}, list, footer, more),
  );

  async function refresh() {
    stale = true;
    if (loading) return;
    loading = true;
    while (stale && space !== null) {
      stale = false;
      await load(space).catch((error) => (footer.textContent = sentence(error.message)));
      await new Promise((resume) => setTimeout(resume, PAUSE_MS));
    }
    loading = false;
  }

  async function load(asked) {
    const select = ['title', 'vessel', 'date', 'findings'];
    const result = await (typeof FILTERS[filter] === 'string'
      ? call('POST', path('spaces', asked, FILTERS[filter]), { limit, select })
      : find(asked, select));
    if (listsAllUnsaved()) {
      const body = { limit, select, unsaved: true };
      const deleted = await call('POST', path('spaces', asked, 'deleted'), body);
      result.rows.push(...deleted.rows.map((row) => ({ ...row, isDeleted: true })));
      result.total += deleted.total;
    }
    if (asked !== space) return;
    rows = result.rows;
    more.hidden = rows.length >= result.total || limit >= MAX_ROWS;
    footer.textContent = [tally(result.total), ...result.warnings.map(inOwnWords)].join(' ');
    draw();
  }

  /** No query finds deletions, or what only the browser has. */
  function listsAllUnsaved() {
    return filter === 'Not saved' && !search.value;
  }

  async function find(asked, select) {
    if (!declared.has(asked)) {
      for (const [name, index] of Object.entries(INDEXES)) {
        await call('PUT', path('spaces', asked, 'indexes', name), index);
      }
      declared.add(asked);
    }
    const query = {
      where: { index: 'app-words', matches: search.value.toWellFormed(), ...FILTERS[filter] },
      order_by: 'app-date',
      descending: true,
      select,
    };
    // Long reports make a page short.
    const found = new Map();
    let page;
    do {
      const rest = { limit: Math.max(limit - found.size, 1), after: page?.next };
      page = await call('POST', path('spaces', asked, 'query'), { ...query, ...rest });
      for (const row of page.rows) found.set(row.name, row);
    } while (page.next && found.size < limit);
    return { ...page, rows: [...found.values()] };
  }

  function tally(total) {
    if (total > rows.length) return `${rows.length} of ${count(total, 'report')}.`;
    if (total > 0) return `${count(total, 'report')}.`;
    return search.value || filter !== 'All' ? 'No report matches.' : 'No reports yet.';
  }

  function draw() {
    const all = new Map(rows.map((row) => [row.name, row]));
    for (const { name, value } of listsAllUnsaved() ? unsent() : []) {
      if (!all.has(name)) all.set(name, { name, value, status: 'storing' });
    }
    footer.hidden = rows.length === 0 && all.size > 0;
    const listed = [...all.values()];
    show([...all.keys()]).forEach(({ element: item }, index) => {
      const row = { ...listed[index], status: statusOf(listed[index].name) ?? listed[index].status };
      item.setAttribute('aria-current', row.name === current);
      redraw(item, row, () => summary(row));
    });
  }

  /** Shows a space, with one report marked as open. */
  function select(newSpace, name, canWrite) {
    const moved = newSpace !== space;
    [space, current] = [newSpace, name];
    adder.hidden = !canWrite;
    if (moved) {
      rows = [];
      footer.textContent = 'Loading reports…';
      restart();
    }
    draw();
  }

  const showsUnsaved = () => rows.some((row) => row.status === 'on_device');
  return { element, select, refresh, showsUnsaved, isLoading: () => loading };
}

/** The device's warnings point to commands, and the page has tabs for the same. */
function inOwnWords(warning) {
  return sentence(
    warning
      .replace(/see 'space held'$/, 'see Held')
      .replace(/see 'doc conflicts'$/, 'see Deleted'),
  );
}

function summary({ name, value, status, has_conflicts: disputed, isDeleted }) {
  const open = openFindings(value).length;
  const facts = [asText(value.vessel), asText(value.date), open > 0 && count(open, 'open finding')];
  return [
    h('strong', {}, titleOf(name, value)),
    h('span.muted', {}, [isDeleted && 'Deleted', ...facts].filter(Boolean).join(' · ')),
    h('span.badges', {}, badge(status), disputed && badge('undecided')),
  ];
}
