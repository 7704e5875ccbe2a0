// Finds reports by what the page shows of them. The ids that the app makes up are no words.

import { call, download, path } from './api.js';

const INDEXES = {
  'app-words': { text: ['', '-/findings/*/id', '-$name'] },
  // It leaves something out and takes nothing, so it has only the names.
  'app-names': { text: ['-/'] },
  'app-date': { field: '/date' },
};

const MADE_UP_NAME = { index: '$name', starts_with: 'report-20' };

const declared = new Set();

/** Reports of one date are listed by name, so a name begins with when it was made. */
export function newName() {
  const [date, time] = new Date().toISOString().split('T');
  return `report-${date}-${time.replace(/\D/g, '')}-${crypto.randomUUID().slice(0, 13)}`;
}

/** Up to `limit` rows that have these words and pass the filter, newest first. Null is all spaces. */
export async function search(space, words, filter, { limit, select }) {
  const query = { ...queryOf(words, filter), select };
  // Long reports make a page short.
  const found = new Map();
  let page;
  do {
    const rest = { limit: Math.max(limit - found.size, 1), after: page?.next };
    page = await ask(space, { ...query, ...rest });
    for (const row of page.rows) found.set(JSON.stringify([row.space, row.name]), row);
  } while (page.next && found.size < limit);
  return { ...page, rows: [...found.values()] };
}

/** All that a search of one space has found, as CSV. */
export function exportFound(space, words, filter) {
  return download(path('spaces', space, 'query', 'csv'), queryOf(words, filter));
}

function queryOf(words, filter) {
  // Signs that stand alone are no word, so they stay with the next one, or the last.
  const pieces = words.toWellFormed().split(/(?<=[\p{L}\p{N}]\S*)\s+(?=.*?[\p{L}\p{N}])/u);
  const where = { and: [filter, ...pieces.map(hasWord)] };
  return { where, order_by: 'app-date', descending: true };
}

function hasWord(matches) {
  const inName = { index: 'app-names', matches, not: MADE_UP_NAME };
  return { or: [{ index: 'app-words', matches }, inName] };
}

/** Indexes go with a space that is erased, and a script may drop them. */
async function ask(space, query) {
  const scope = space === null ? ['all'] : ['spaces', space];
  const wasDeclared = declared.has(space);
  for (const [name, index] of wasDeclared ? [] : Object.entries(INDEXES)) {
    await call('PUT', path(...scope, 'indexes', name), index);
  }
  declared.add(space);
  try {
    return await call('POST', path(...scope, 'query'), query);
  } catch (error) {
    declared.delete(space);
    if (wasDeclared && error.code === 'refused') return ask(space, query);
    throw error;
  }
}
