// Edits that shipmates made without seeing each other's, and that do not add up.

import { h, icon, redraw, sheet } from './dom.js';
import { asText, captionOf, findingLabel, labelOf, wordsOf } from './layout.js';
import { isObject } from './patch.js';
import { preview } from './photos.js';
import { differingWords } from './text.js';

const CONTEXT = 40;

/** For each kind of conflict, its card's title, and what each of its options shows. */
const KINDS = {
  value: ({ pointer, values }, editor) => ({
    title: `${labelOf(pointer, editor.value)}: entries differ`,
    options: values.map((entry) => signed(entry.removed ? 'Removed' : wordsOf(entry.value), entry)),
  }),

  text({ pointer, values }, editor) {
    const { start, parts, end } = differingWords(values.map((entry) => entry.value));
    const [before, after] = [[...start], [...end]];
    const excerpt = (part) => [
      before.length > CONTEXT ? `…${before.slice(-CONTEXT).join('')}` : start,
      h('mark', {}, part),
      after.length > CONTEXT ? `${after.slice(0, CONTEXT).join('')}…` : end,
    ];
    return {
      title: `${labelOf(pointer, editor.value)}: the same words were changed`,
      isMixed: true,
      options: values.map((entry, i) =>
        i === 0
          ? option(excerpt(parts[i]), 'mixed, as it reads now')
          : signed(excerpt(parts[i]), entry),
      ),
    };
  },

  removed({ pointer, index, values }, editor) {
    const isFinding = pointer === '/findings/-';
    const whole = values.findLast((entry) => !entry.removed)?.value;
    const isPhoto = pointer.startsWith('attachment:');
    const place = () => (isPhoto ? captionOf(whole) : labelOf(pointer, editor.value));
    const label = isFinding ? findingLabel(index, whole) : place();
    const outcome = ({ value, removed, author }, i) => {
      if (removed) return option(i === 0 ? 'Leave it out' : 'Remove it', `removed by ${author}`);
      const content = isFinding ? findingInWords(value) : wordsOf(value);
      return option(`${i === 0 ? 'Keep' : 'Bring back'}: ${content}`, `edited by ${author}`);
    };
    return { title: `${label}: removed while it was being edited`, options: values.map(outcome) };
  },

  attachment: ({ values }, editor) => ({
    title: `${captionOf(values[0].value)}: different photos have this name`,
    options: values.map((entry) =>
      Array.isArray(entry.value)
        ? option(entry.value.length > 2 ? 'Keep all' : 'Keep both', 'each under a name of its own')
        : [preview(editor, entry.value), ...signed('Only this one', entry)],
    ),
  }),
};

function option(content, detail) {
  return [h('strong', {}, content), h('span', {}, detail)];
}

function signed(content, { author }) {
  return option(content, `by ${author}`);
}

function findingInWords(finding) {
  if (!isObject(finding)) return wordsOf(finding);
  const { text, location, severity, closed } = finding;
  const facts = [asText(text), asText(location), severity && wordsOf(severity)];
  return [...facts, closed === true && 'Rectified'].filter(Boolean).join(' · ');
}

export function conflictsSection(editor) {
  const element = h('div.conflicts', { 'aria-live': 'polite' });
  const card = (conflict) => {
    const { title, options, isMixed } = KINDS[conflict.kind](conflict, editor);
    const choice = (content, i) =>
      h('button.option', { type: 'button', onclick: () => editor.choose(conflict, i) }, content);
    const [shown, ...others] = options.map(choice);
    return h(
      'section.conflict',
      {},
      h('h2', {}, icon('alert'), title),
      h('p', {}, 'Tap the one to keep. The others stay in the history.'),
      // What nobody wrote comes last.
      h('div.options', {}, isMixed ? [...others, shown] : [shown, ...others]),
    );
  };
  return {
    element,
    update: () => redraw(element, editor.conflicts, () => editor.conflicts.map(card)),
  };
}

/** The toolbar's count of conflicts. It opens them over the report, which stays where it is. */
export function conflictsButton(editor) {
  const element = h('button.to-decide', { type: 'button', onclick: open });
  const cards = h('fieldset');
  let [section, dialog] = [null, null];

  function open() {
    section = conflictsSection(editor);
    cards.replaceChildren(section.element);
    section.update();
    dialog = sheet('To decide', cards);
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
