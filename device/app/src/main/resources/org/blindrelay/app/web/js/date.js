// The control for a date or a time: a text that is stored only once it is whole, and a picker.
//
// A browser's own date field is only the calendar here. Typed into, it turns what is no date into
// one, as 00 into January.

import { h, icon } from './dom.js';
import { Entry } from './entry.js';
import { asText } from './layout.js';
import { afterTap } from './taps.js';

const REST_MS = 4000;
const DEPARTURES = ['beforeunload', 'visibilitychange'];

/** The day that a text names, or null. A keypad may have no dash, so both can be left out. */
function dateOf(text) {
  const [, year, , month, day] = text.trim().match(/^([1-9]\d{3})(-?)(\d\d)\2(\d\d)$/) ?? [];
  const date = `${year}-${month}-${day}`;
  return new Date(date).toJSON()?.slice(0, 10) === date ? date : null;
}

/** The time of day that a text names, or null. Without a colon it takes all four digits. */
function timeOf(text) {
  const [, hours, minutes] = text.trim().match(/^(\d\d|\d(?=[:.]))[:.]?([0-5]\d)$/) ?? [];
  return Number(hours) < 24 ? `${hours.padStart(2, '0')}:${minutes}` : null;
}

export const DATE = {
  type: 'date',
  read: dateOf,
  placeholder: 'YYYY-MM-DD',
  advice: 'Type a real day as year, month and day, such as 2027-03-25.',
  picker: { name: 'Calendar', icon: 'calendar', min: '1000-01-01', max: '9999-12-31' },
};

export const TIME = {
  type: 'time',
  read: timeOf,
  placeholder: 'HH:MM',
  advice: 'Type hours and minutes, such as 09:30 or 1745.',
  picker: { name: 'Clock', icon: 'clock' },
};

export function dateInput(editor, place, label, { type, read, placeholder, advice, picker: look }) {
  /** Whether the field has typing that is neither stored nor given up. */
  let isTyping = false;
  /** Who does so has given up typing, and needs no remark about it. */
  let isTurningToCalendar = false;
  let timer;
  /** What to store: a date, nothing if the field was emptied, or null if it cannot be stored. */
  const typed = () => (input.value.trim() === '' ? '' : read(input.value));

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
    afterTap(() => editor.remark(`${label} is unchanged, since that was no ${type}. ${kept} ${advice}`));
  };

  const input = h('input', {
    inputmode: 'numeric',
    placeholder,
    'aria-label': label,
    oninput: wait,
    onkeydown: ({ key, ctrlKey, metaKey }) => {
      if (key === 'Enter' && isTyping && typed() === '') finish('');
      else if (key === 'Enter' || ctrlKey || metaKey) finishIfWhole();
    },
    onfocus: () => DEPARTURES.forEach((name) => addEventListener(name, finishIfWhole, true)),
    onblur: () => {
      DEPARTURES.forEach((name) => removeEventListener(name, finishIfWhole, true));
      if (isTyping) leave();
    },
  });

  // It lies unseen over the icon. A page in another's frame may not open a calendar by script.
  const picker = h('input', {
    type,
    min: look.min,
    max: look.max,
    'aria-label': `${look.name} for ${label}`,
    onkeydown: (event) => /^(\d|Arrow|Backspace|Delete)/.test(event.key) && event.preventDefault(),
    onmousedown: () => {
      isTurningToCalendar = true;
      afterTap(() => (isTurningToCalendar = false));
    },
    onchange: () => {
      if (picker.isConnected && editor.mayGoOn()) finish(picker.value && read(picker.value));
    },
  });

  const draw = () => {
    const date = asText(entry.follow());
    input.name = place();
    if (input.value !== date && !isTyping) input.value = date;
    if (!picker.matches(':is(:open)')) picker.value = read(date) ?? '';
  };
  const entry = new Entry(editor, place, input, { draw });
  return { parts: [input, h('div.calendar', {}, icon(look.icon), picker), entry.notice], draw };
}
