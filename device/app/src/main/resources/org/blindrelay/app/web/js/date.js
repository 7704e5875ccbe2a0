// The control for a date, which is stored only when its typing has ended, and is never taken back.
//
// A browser reports a date after each digit: the way to 31 April leads over 3 April, and 2027 comes
// as the years 2, 20 and 202 first. Nobody meant those.

import { h } from './dom.js';
import { Entry } from './entry.js';
import { asText } from './layout.js';
import { afterTap } from './taps.js';

const REST_MS = 4000;
const DIGITS = 8;
const ADVICE = 'Type a real day, with four digits for the year.';

/** Which of a date's parts are 01. */
const firstsIn = (date) => [1, 2].filter((part) => /^[1-9]/.test(date) && date.split('-')[part] === '01');

export function dateInput(editor, place, label) {
  let isTyping = false;
  let hasChanged = false;
  /** How many were typed in a row. Any others may have gone twice into one part. */
  let digits = 0;
  /** Whether the latest key to set a part was a zero, and whether the latest change left no date. */
  let [isZero, wasBlank] = [false, false];
  /** The parts in which the browser may have put 01, since they were left as 0 or 00. */
  let madeUp = [];
  /** The latest date that showed in this typing and was not picked, and the one picked since. */
  let [typed, picked] = [null, null];
  let timer;
  const isMadeUp = () =>
    input.value !== picked && firstsIn(input.value).some((part) => madeUp.includes(part));
  const noteOrigin = () => {
    if (picked === null && isZero && wasBlank) {
      const [all, earlier] = [input.value, typed ?? asText(entry.value)].map(firstsIn);
      const added = all.filter((part) => !earlier.includes(part));
      madeUp.push(...(added.length > 0 ? added : all));
    }
    if (picked === null) typed = input.value || typed;
    wasBlank = input.value === '';
  };
  const isWhole = () =>
    /^([1-9]\d{3}-|$)/.test(input.value) && !input.validity.badInput && !isMadeUp();
  const hasCaret = () => document.activeElement === input;

  // Like a word that is being composed, the date will be an edit of the version before it.
  const wait = () => {
    clearTimeout(timer);
    timer = setTimeout(rest, REST_MS);
    editor.setComposing(true, 'storing');
  };
  const rest = () => {
    // A pause is no choice between a conflict's entries.
    const wouldSettle = hasChanged && editor.conflictAt(place()) && !editor.isTypingAside();
    // Nor does it say that the parts which were not typed are to stay.
    const isMidway = hasChanged && digits !== DIGITS;
    if (hasCaret() && (wouldSettle || isMidway || !isWhole())) editor.setComposing(true, 'unsent');
    else finish();
  };
  const finish = () => {
    clearTimeout(timer);
    if (hasChanged && isWhole() && input.value !== entry.value) entry.set(input.value);
    hasChanged = isTyping = isZero = wasBlank = false;
    [madeUp, typed, picked] = [[], null, null];
    digits = 0;
    editor.setComposing(false);
  };
  const finishIfWhole = () => isWhole() && finish();
  const refuse = () => {
    const kept = asText(entry.value) || 'empty';
    input.value = '';
    afterTap(() =>
      editor.remark(`${label} is unchanged, since that was no date. It is still ${kept}. ${ADVICE}`),
    );
  };

  const departures = ['beforeunload', 'visibilitychange'];
  const input = h('input', {
    type: 'date',
    // The calendar may report its change only once it has closed. Escape brings back what was typed.
    oninput: () => {
      picked = input.matches(':is(:open)') && input.value !== typed ? input.value : null;
    },
    onchange: () => {
      hasChanged = true;
      noteOrigin();
      // While the caret moves on to the date's next part, it is nowhere.
      if (isTyping || isMadeUp() || (hasCaret() && !isWhole())) wait();
      else finish();
    },
    onkeydown: ({ key, ctrlKey, metaKey }) => {
      if (key.length > 1 && key !== 'Shift') digits = 0;
      if (/^(\d|ArrowUp|ArrowDown)$/.test(key)) isZero = key === '0';
      if (key === 'Enter' || ctrlKey || metaKey) {
        finishIfWhole();
      } else if (/^(\d|Backspace|Delete)$/.test(key)) {
        isTyping = true;
        if (key.length === 1) digits++;
        wait();
      }
    },
    onpointerdown: () => {
      isTyping = false;
      digits = 0;
    },
    onfocus: () => departures.forEach((type) => addEventListener(type, finishIfWhole, true)),
    onblur: () => {
      departures.forEach((type) => removeEventListener(type, finishIfWhole, true));
      const isRefused = input.validity.badInput || (hasChanged && !isWhole());
      finish();
      if (isRefused) refuse();
    },
  });
  const draw = () => {
    const date = asText(entry.follow());
    input.name = place();
    if (input.value !== date && !hasChanged && !isTyping) input.value = date;
  };
  const entry = new Entry(editor, place, input, { draw });
  return { input, notice: entry.notice, draw };
}
