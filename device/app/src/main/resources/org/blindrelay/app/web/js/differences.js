// Says in the form's words how two versions of a report differ.

import { captionOf, fieldAt, hasRows, isSharedText, labelOf, rowLabel, wordsOf } from './layout.js';
import { childOf, isObject } from './patch.js';
import { clip, differingWords } from './text.js';

/** A line for each difference. A version has a `value`, `attachments` and `deleted`. */
export function differences(before, after) {
  const photos = (verb, from, without) => {
    const others = new Set(without.attachments);
    const names = from.attachments.filter((name) => !others.has(name));
    return names.map((name) => `${verb} photo ${captionOf(name)}`);
  };
  return [
    before.deleted !== after.deleted && `${after.deleted ? 'Deleted' : 'Restored'} the report`,
    ...between('', before.value, after.value, after.value),
    ...photos('Added', after, before),
    ...photos('Removed', before, after),
  ].filter(Boolean);
}

function between(pointer, was, is, report) {
  const both = (test) => [was, is].every((value) => value === undefined || test(value));
  if (JSON.stringify(was) === JSON.stringify(is)) return [];
  const field = fieldAt(pointer, report);
  if (hasRows(field) && both(Array.isArray)) return rows(pointer, was ?? [], is ?? [], report);
  if (both(isObject)) {
    const [a, b] = [was, is].map((object) => new Map(Object.entries(object ?? {})));
    return [...new Set([...a.keys(), ...b.keys()])].flatMap((key) =>
      between(childOf(pointer, key), a.get(key), b.get(key), report),
    );
  }
  const isText = isSharedText(pointer, report) && both((value) => typeof value === 'string');
  const change = isText ? rewording(was ?? '', is ?? '') : replacement(was, is, field);
  return change ? [`${labelOf(pointer, report)}: ${change}`] : [];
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

function rows(pointer, before, after, report) {
  const list = fieldAt(pointer, report);
  const origins = pair(before, after);
  const kept = new Set(origins);
  const stayed = origins.filter((origin) => origin !== undefined);
  return [
    ...before.flatMap((item, i) => (kept.has(i) ? [] : `Removed ${rowLabel(list, i, item)}`)),
    ...after.flatMap((item, i) =>
      origins[i] === undefined
        ? `Added ${rowLabel(list, i, item)}`
        : between(`${pointer}/${i}`, before[origins[i]], item, report),
    ),
    stayed.some((origin, i) => origin < stayed[i - 1]) && `Reordered the ${list.title.toLowerCase()}`,
  ];
}

/** For each row, the index that it had: of an equal one, or else of one with its id, or none. */
function pair(before, after) {
  const origins = after.map(() => undefined);
  const taken = new Set();
  for (const keyOf of [(item) => JSON.stringify(item), (item) => JSON.stringify(item?.id)]) {
    const free = Map.groupBy([...before.keys()].filter((i) => !taken.has(i)).reverse(), (i) =>
      keyOf(before[i]),
    );
    after.forEach((item, i) => taken.add((origins[i] ??= free.get(keyOf(item))?.pop())));
  }
  return origins;
}
