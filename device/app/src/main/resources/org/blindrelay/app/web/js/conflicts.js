// Edits that shipmates made without seeing each other's, and that do not add up.

import { h, icon, redraw, reportSheet } from './dom.js';
import { captionOf, fieldAt, labelOf, rowLabel, wordsOf } from './layout.js';
import { parentOf, valueAt } from './patch.js';
import { preview } from './photos.js';
import { differingWords } from './text.js';

const CONTEXT = 40;

/** For each kind of conflict, its card's title, and what each of its options shows. */
const KINDS = {
  value: ({ pointer, values }, editor) => ({
    title: `${labelOf(pointer, editor.value)}: entries differ`,
    options: values.map((entry, i) =>
      option(entry.removed ? 'Removed' : wordsOf(entry.value, fieldAt(pointer, editor.value)), originOf(entry, i)),
    ),
  }),

  text({ pointer, values }, editor) {
    const { start, parts, end } = differingWords(values.map((entry) => entry.value));
    const [before, after] = [[...start], [...end]];
    const excerpt = (part) => [
      before.length > CONTEXT ? `…${before.slice(-CONTEXT).join('')}` : start,
      h('mark', {}, part),
      after.length > CONTEXT ? `${after.slice(0, CONTEXT).join('')}…` : end,
    ];
    const letters = (i) => parts[i].replace(/\n/g, '');
    const origin = (entry, i) => {
      const isBoth = i > 2 && i === values.length - 1 && letters(i) === letters(0);
      return isBoth ? 'both, kept apart' : originOf(entry, i);
    };
    return {
      title: `${labelOf(pointer, editor.value)}: the same sentence was changed`,
      options: values.map((entry, i) => option(excerpt(parts[i]), origin(entry, i))),
    };
  },

  removed({ pointer, index, values }, editor) {
    const field = fieldAt(pointer, editor.value);
    if (isCopy(pointer, values, editor.value)) return copyCard(pointer, values, editor.value);
    const whole = values.findLast((entry) => !entry.removed)?.value;
    const isPhoto = pointer.startsWith('attachment:');
    const place = () => (isPhoto ? captionOf(whole) : labelOf(pointer, editor.value));
    const label = field?.kind === 'row' ? rowLabel(field.list, index, whole) : place();
    const outcome = (entry, i) => {
      const { value, removed, author } = entry;
      if (removed) return option(i === 0 ? 'Leave it out' : 'Remove it', `removed by ${author}`);
      const content = wordsOf(value, field);
      return option(`${i === 0 ? 'Keep' : 'Bring back'}: ${content}`, originOf(entry, i, 'edited by'));
    };
    return { title: `${label}: removed while it was being edited`, options: values.map(outcome) };
  },

  attachment: ({ values }, editor) => ({
    title: `${captionOf(values[0].value)}: different photos have this name`,
    options: values.map((entry) =>
      Array.isArray(entry.value)
        ? option(entry.value.length > 2 ? 'Keep all' : 'Keep both', 'each under a name of its own')
        : [preview(editor, entry.value), ...option('Only this one', originOf(entry))],
    ),
  }),
};

/** A removed row never shows, so one that shows and may be removed is one of several copies. */
function isCopy(pointer, [shown], report) {
  const isRow = pointer.startsWith('/') && Array.isArray(valueAt(report, parentOf(pointer)));
  return isRow && !shown.removed;
}

function copyCard(pointer, values, report) {
  const outcome = ({ value, removed, author }) =>
    removed
      ? option('Remove this copy', 'the other stays')
      : option(`Keep both copies, this one as: ${wordsOf(value, fieldAt(pointer, report))}`, `by ${author}`);
  const title = `${labelOf(pointer, report)}: seems to be there twice`;
  return { title, options: values.map(outcome) };
}

function option(content, detail) {
  return [h('strong', {}, content), h('span', {}, detail)];
}

/** It names an author only for a text that they wrote. */
function originOf({ author, merged }, index, by = 'by') {
  if (!merged) return `${by} ${author}`;
  return index === 0 ? 'merged, as it reads now' : 'merged from several edits';
}

function conflictCards(editor) {
  const element = h('div.conflicts', { 'aria-live': 'polite' });
  const card = (conflict) => {
    const { title, options } = KINDS[conflict.kind](conflict, editor);
    const choice = (content, i) =>
      h('button.option', { type: 'button', onclick: () => editor.choose(conflict, i) }, content);
    const choices = options.map(choice);
    const those = (isMerged) => choices.filter((_, i) => conflict.values[i].merged === isMerged);
    return h(
      'section.conflict',
      {},
      h('h2', {}, icon('alert'), title),
      h('p', {}, 'Tap the one to keep. The others stay in the history.'),
      // What nobody wrote comes last.
      h('div.options', {}, those(false), those(true)),
    );
  };
  let places = [];
  const update = () => {
    // A new card goes on top, so that it comes between no two things on the screen.
    const cards = editor.conflicts.toSorted(
      (a, b) => places.indexOf(a.pointer) - places.indexOf(b.pointer),
    );
    places = cards.map(({ pointer }) => pointer);
    redraw(element, cards, () => cards.map(card));
  };
  return { element, update };
}

/** The cards above the form. As they come and go, the page scrolls so that the form stays put. */
export function conflictsSection(editor) {
  const { element, update: draw } = conflictCards(editor);
  let wasShown = false;
  const update = () => {
    const scroller = wasShown && element.closest('.scroll');
    wasShown = editor.loaded && !editor.absence;
    // Measuring has the browser lay the whole page out.
    const hasCards = editor.conflicts.length > 0 || element.hasChildNodes();
    if (scroller && hasCards) keepInPlace(element.nextElementSibling, scroller, draw);
    else draw();
  };
  return { element, update };
}

function keepInPlace(element, scroller, change) {
  const { top } = element.getBoundingClientRect();
  change();
  const moved = element.getBoundingClientRect().top - top;
  if (moved === 0) return;
  const scrollTop = Math.max(scroller.scrollTop + moved, 0);
  // A report that is shorter than the screen has no room to scroll otherwise.
  scroller.firstElementChild.style.minHeight = `calc(100% + ${scrollTop}px)`;
  scroller.scrollTop = scrollTop;
}

/** The toolbar's count of conflicts. It opens them over the report, which stays where it is. */
export function conflictsButton(editor) {
  const element = h('button.to-decide', { type: 'button', onclick: open });
  const cards = h('fieldset');
  let [section, dialog] = [null, null];

  function open() {
    section = conflictCards(editor);
    cards.replaceChildren(section.element);
    section.update();
    dialog = reportSheet('To decide', cards);
  }

  const update = (isReadOnly) => {
    const { length } = editor.absence ? [] : editor.conflicts;
    element.hidden = length === 0;
    redraw(element, length, () => [
      icon('alert'),
      h('span', {}, `${length}`, h('span.words', {}, ' to decide')),
    ]);
    cards.disabled = isReadOnly;
    if (length === 0) dialog?.close();
    else if (dialog?.open) section.update();
  };
  return { element, update };
}
