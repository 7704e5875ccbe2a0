// The control for a date: a text that is stored only once it is a whole date, and a calendar.
//
// A browser's own date field is only the calendar here. Typed into, it turns what is no date into
// one, as 00 into January.

import { h, icon } from './dom.js';
import { Entry } from './entry.js';
import { asText } from './layout.js';
import { afterTap } from './taps.js';

const REST_MS = 4000;
const ADVICE = 'Type a real day as year, month and day, such as 2027-03-25.';
const DEPARTURES = ['beforeunload', 'visibilitychange'];

/** The day that a text names, or null. A keypad may have no dash, so both can be left out. */
function dateOf(text) {
  const [, year, , month, day] = text.trim().match(/^([1-9]\d{3})(-?)(\d\d)\2(\d\d)$/) ?? [];
  const date = `${year}-${month}-${day}`;
  return new Date(date).toJSON()?.slice(0, 10) === date ? date : null;
}

export function dateInput(editor, place, label) {
  /** Whether the field has typing that is neither stored nor given up. */
  let isTyping = false;
  /** Who does so has given up typing, and needs no remark about it. */
  let isTurningToCalendar = false;
  let timer;
  /** What to store: a date, nothing if the field was emptied, or null if it cannot be stored. */
  const typed = () => (input.value.trim() === '' ? '' : dateOf(input.value));

  // Like a word that is being composed, the date will be an edit of the version before it.
  const wait = () => {
    isTyping = true;
    clearTimeout(timer);
    timer = setTimeout(rest, REST_MS);
    editor.setComposing(true, 'storing');
  };
  // A pause neither empties the date, nor chooses between a conflict's entries.
  const rest = () => {
    const wouldSettle = editor.conflictAt(place()) && !editor.isTypingAside();
    if (typed() && !wouldSettle) finish(typed());
    else editor.setComposing(true, 'unsent');
  };
  const finish = (date) => {
    clearTimeout(timer);
    isTyping = false;
    const isNew = date !== (entry.value ?? '') || editor.conflictAt(place());
    if (date !== null && isNew) entry.set(date);
    editor.setComposing(false);
    draw();
  };
  const finishIfWhole = () => isTyping && typed() && finish(typed());
  const leave = () => {
    const date = typed();
    finish(date);
    if (date !== null || isTurningToCalendar) return;
    const kept = `It is still ${asText(entry.value) || 'empty'}.`;
    afterTap(() => editor.remark(`${label} is unchanged, since that was no date. ${kept} ${ADVICE}`));
  };

  const input = h('input', {
    inputmode: 'numeric',
    placeholder: 'YYYY-MM-DD',
    'aria-label': label,
    oninput: wait,
    onkeydown: ({ key, ctrlKey, metaKey }) => {
      if (key === 'Enter' && isTyping && typed() === '') finish('');
      else if (key === 'Enter' || ctrlKey || metaKey) finishIfWhole();
    },
    onfocus: () => DEPARTURES.forEach((type) => addEventListener(type, finishIfWhole, true)),
    onblur: () => {
      DEPARTURES.forEach((type) => removeEventListener(type, finishIfWhole, true));
      if (isTyping) leave();
    },
  });

  // It lies unseen over the icon. A page in another's frame may not open a calendar by script.
  const picker = h('input', {
    type: 'date',
    min: '1000-01-01',
    max: '9999-12-31',
    'aria-label': `Calendar for ${label}`,
    onkeydown: (event) => /^(\d|Arrow|Backspace|Delete)/.test(event.key) && event.preventDefault(),
    onmousedown: () => {
      isTurningToCalendar = true;
      afterTap(() => (isTurningToCalendar = false));
    },
    onchange: () => {
      if (picker.isConnected && editor.mayGoOn()) finish(picker.value && dateOf(picker.value));
    },
  });

  const draw = () => {
    const date = asText(entry.follow());
    input.name = place();
    if (input.value !== date && !isTyping) input.value = date;
    if (!picker.matches(':is(:open)')) picker.value = dateOf(date) ?? '';
  };
  const entry = new Entry(editor, place, input, { draw });
  return { parts: [input, h('div.calendar', {}, icon('calendar'), picker), entry.notice], draw };
}
