// Says in the form's words how two versions of a report differ.

import { captionOf, findingLabel, findingsOf, isSharedText, labelOf, wordsOf } from './layout.js';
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
  if (pointer === '/findings' && both(Array.isArray)) return findings(was ?? [], report);
  if (both(isObject)) {
    const [a, b] = [was, is].map((object) => new Map(Object.entries(object ?? {})));
    return [...new Set([...a.keys(), ...b.keys()])].flatMap((key) =>
      between(childOf(pointer, key), a.get(key), b.get(key), report),
    );
  }
  const isText = isSharedText(pointer) && both((value) => typeof value === 'string');
  const change = isText ? rewording(was ?? '', is ?? '') : replacement(was, is);
  return change ? [`${labelOf(pointer, report)}: ${change}`] : [];
}

function replacement(was, is) {
  const [from, to] = [was, is].map((value) => clip(wordsOf(value ?? '')));
  return (was ?? '') === '' ? to : `${from} → ${to}`;
}

function rewording(was, is) {
  const [from, to] = differingWords([was, is]).parts.map((part) => clip(part.trim()));
  if (from && to) return `“${from}” → “${to}”`;
  return (to && `added “${to}”`) || (from && `removed “${from}”`);
}

function findings(before, report) {
  const after = findingsOf(report);
  const origins = pair(before, after);
  const kept = new Set(origins);
  const stayed = origins.filter((origin) => origin !== undefined);
  return [
    ...before.flatMap((item, i) => (kept.has(i) ? [] : `Removed ${findingLabel(i, item)}`)),
    ...after.flatMap((item, i) =>
      origins[i] === undefined
        ? `Added ${findingLabel(i, item)}`
        : between(`/findings/${i}`, before[origins[i]], item, report),
    ),
    stayed.some((origin, i) => origin < stayed[i - 1]) && 'Reordered the findings',
  ];
}

/** For each finding, the index that it had: of an equal one, or else of one with its id, or none. */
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
