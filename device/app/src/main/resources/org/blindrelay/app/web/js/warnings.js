// The device's messages name documents and point to commands. The page has titles and tabs.

import { call, path } from './api.js';
import { sentence } from './dom.js';
import { titleOf } from './layout.js';

const KINDS = [
  { ending: "see 'space held'", tab: 'Held', target: 'held', body: {} },
  { ending: "see 'doc conflicts'", tab: 'Deleted', target: 'deleted', body: { undecided: true } },
];

let latest = { key: null, worded: [] };

/** A space's warnings. Titles are looked up only when those change. */
export async function inOwnWords(space, warnings) {
  const key = JSON.stringify([space, warnings]);
  if (latest.key !== key) {
    latest = { key, worded: await Promise.all(warnings.map((each) => reword(space, each))) };
  }
  return latest.worded;
}

async function reword(space, warning) {
  const kind = KINDS.find(({ ending }) => warning.endsWith(ending));
  if (!kind) return sentence(warning);
  const body = { ...kind.body, select: ['title'] };
  const { rows } = await call('POST', path('spaces', space, kind.target), body);
  const titled = (text, { name, value }) =>
    text.replace(`'${name}'`, () => `“${titleOf(name, value)}”`);
  return sentence(`${rows.reduce(titled, warning.slice(0, -kind.ending.length))}see ${kind.tab}`);
}

/** A message that may name one of a space's reports. */
export async function withTitle(space, message) {
  const [named, name] = message.match(/document '(.+?)' /) ?? [];
  const report = name && (await call('GET', path('spaces', space, 'documents', name)).catch(() => null));
  return sentence(report ? message.replace(named, () => `“${titleOf(name, report.value)}” `) : message);
}

/** A warning about any space, whose titles are not looked up. */
export function withTab(warning) {
  return sentence(KINDS.reduce((text, { ending, tab }) => text.replace(ending, `see ${tab} there`), warning));
}

/** A message about one report, which the page has named already. */
export function aboutReport(name, message) {
  const named = `document '${name}'`;
  const plain = message.replace('; see /v1/status, or sync', '');
  return sentence(plain.replace(`no ${named}`, 'no such report').replaceAll(named, 'this report'));
}
