// Says in the form's words how two versions of a report differ.

import { captionOf, fieldAt, hasRows, isSharedText, labelOf, rowLabel, wordsOf } from './layout.js';
import { childOf, isObject } from './patch.js';
import { clip, differingWords } from './text.js';

const NO_ID = 'no id';
const DISPUTED = ' (disputed, and may be a mix that nobody wrote)';

/** A line for each difference. A version has a `value`, `attachments`, `deleted` and any `disputed`. */
export function differences(before, after) {
  const mark = (origin, pointer) => markOf(before, origin) || markOf(after, pointer);
  const photos = (verb, from, without) => {
    const others = new Set(without.attachments);
    const names = from.attachments.filter((name) => !others.has(name));
    return names.map((name) => `${verb} photo ${captionOf(name)}`);
  };
  return [
    before.deleted !== after.deleted && `${after.deleted ? 'Deleted' : 'Restored'} the report`,
    ...between(['', ''], before.value, after.value, { report: after.value, mark }),
    ...photos('Added', after, before),
    ...photos('Removed', before, after),
  ].filter(Boolean);
}

/** What to add to a line that shows this place of a version. */
export function markOf({ disputed = [] }, pointer) {
  const isIn = (inner, outer) => `${inner}/`.startsWith(`${outer}/`);
  const concerns = (each) => isIn(each, pointer) || isIn(pointer, each);
  return pointer !== null && disputed.some(concerns) ? DISPUTED : '';
}

/** A place has the pointer `origin` in the earlier version, and `pointer` in the later. */
function between([origin, pointer], was, is, versions) {
  const { report, mark } = versions;
  const both = (test) => [was, is].every((value) => value === undefined || test(value));
  if (JSON.stringify(was) === JSON.stringify(is)) return [];
  const field = fieldAt(pointer, report);
  if (hasRows(field) && both(Array.isArray)) {
    return rows([origin, pointer], was ?? [], is ?? [], versions);
  }
  if (both(isObject)) {
    const [a, b] = [was, is].map((object) => new Map(Object.entries(object ?? {})));
    return [...new Set([...a.keys(), ...b.keys()])].flatMap((key) =>
      between([childOf(origin, key), childOf(pointer, key)], a.get(key), b.get(key), versions),
    );
  }
  const isText = isSharedText(pointer, report) && both((value) => typeof value === 'string');
  const change = isText ? rewording(was ?? '', is ?? '') : replacement(was, is, field);
  return change ? [`${labelOf(pointer, report)}: ${change}${mark(origin, pointer)}`] : [];
}

function replacement(was, is, field) {
  const [from, to] = [was, is].map((value) => clip(wordsOf(value ?? '', field)));
  return (was ?? '') === '' ? to : `${from} → ${to}`;
}

function rewording(was, is) {
  const [from, to] = differingWords([was, is]).parts.map((part) => clip(part.trim()));
  if (from && to) return `“${from}” → “${to}”`;
  return (to && `added “${to}”`) || (from && `removed “${from}”`);
}

function rows([from, pointer], before, after, versions) {
  const { report, mark } = versions;
  const list = fieldAt(pointer, report);
  const origins = pair(before, after);
  const kept = new Set(origins);
  const stayed = origins.filter((origin) => origin !== undefined);
  return [
    ...before.flatMap((item, i) =>
      kept.has(i) ? [] : `Removed ${rowLabel(list, i, item)}${mark(`${from}/${i}`, null)}`,
    ),
    ...after.flatMap((item, i) =>
      origins[i] === undefined
        ? `Added ${rowLabel(list, i, item)}${mark(null, `${pointer}/${i}`)}`
        : between([`${from}/${origins[i]}`, `${pointer}/${i}`], before[origins[i]], item, versions),
    ),
    stayed.some((origin, i) => origin < stayed[i - 1]) && `Reordered the ${list.title.toLowerCase()}`,
  ];
}

/** For each row, the index that it had: of an equal one, or else of one with its id, or none. */
function pair(before, after) {
  const origins = after.map(() => undefined);
  const taken = new Set();
  const idOf = (item) => (isObject(item) ? (JSON.stringify(item.id) ?? NO_ID) : undefined);
  for (const keyOf of [(item) => JSON.stringify(item), idOf]) {
    const free = Map.groupBy([...before.keys()].filter((i) => !taken.has(i)).reverse(), (i) =>
      keyOf(before[i]),
    );
    // Rows with no id are paired in order, which tells which is which only if none came or went.
    const unpaired = after.filter((item, i) => origins[i] === undefined && keyOf(item) === NO_ID);
    if (unpaired.length !== free.get(NO_ID)?.length) free.delete(NO_ID);
    after.forEach((item, i) => taken.add((origins[i] ??= free.get(keyOf(item))?.pop())));
  }
  return origins;
}
