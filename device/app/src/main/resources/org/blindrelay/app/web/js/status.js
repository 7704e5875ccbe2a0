// Where the work stands, in plain words: each report's, and the whole device's.

import { call } from './api.js';
import { button, count, h, icon, redraw, sentence, sheet } from './dom.js';
import { HOW_TO_START } from './host.js';

const BADGES = {
  saved: ['Saved', 'check'],
  on_device: ['On this device only', 'tablet'],
  text_saved: ['Text saved, photos not yet', 'clock'],
  held: ['Held', 'lock'],
  storing: ['Storing…', 'clock'],
  unsent: ['Not stored yet', 'alert'],
  undecided: ['Needs a decision', 'alert'],
  submitted: ['Submitted', 'clock'],
  returned: ['Returned', 'alert'],
};

const SILENT = {
  tone: 'bad',
  title: 'App not answering',
  detail: 'It is busy or stuck. This page carries on by itself once it answers.',
};

/** Fires `change`, with a new `key`, when any photo may have been sent, fetched or evicted. */
export const photoProgress = new EventTarget();

function announce({ attachments, sync }) {
  const key = JSON.stringify([attachments, sync.current_as_of]);
  if (key === photoProgress.key) return;
  photoProgress.key = key;
  photoProgress.dispatchEvent(new Event('change'));
}

export const isUnsaved = (status) => status === 'on_device' || status === 'text_saved';

export function badge(status) {
  const [words, symbol] = BADGES[status];
  return h(`span.badge.${status}`, {}, icon(symbol), words);
}

/** The button that tells how syncing goes, and the sheet that it opens. */
export function syncStatus() {
  const pill = h('button.sync', { type: 'button', onclick: () => sheet('Sync', details) });
  const details = h('div.sync-details');
  /** `unsent` is the badge of the page's own outboxes; `mayLack`, whether drafts are out of reach. */
  const update = (status, unsent, mayLack) => show(status, summarize(status, unsent, mayLack));
  const show = (status, { tone, title, detail }) => {
    if (status) announce(status);
    pill.dataset.tone = tone;
    redraw(pill, title, () => [h('i'), h('span', {}, title)]);
    const { problems, delays } = status?.sync ?? {};
    const notes = status ? [...new Set([...delays, ...problems, ...noticesOf(status)])] : [];
    const last = status?.sync.up_to_date_as_of;
    const current = status?.sync.current_as_of;
    const paused = status?.sync.phase === 'offline';
    const { bytes_to_send: left, total_bytes: max } = status?.attachments ?? {};
    redraw(details, [title, detail, notes, last, current, status?.metered, left], () => [
      h('h3', {}, title),
      h('p', {}, detail),
      left > 0 && h('progress', { max, value: max - left, 'aria-label': 'Photos sent' }),
      left > 0 && h('p.muted', {}, 'Photos that were removed are sent too, since earlier versions have them.'),
      last && h('p.muted', {}, `Last up to date: ${new Date(last).toLocaleString()}`),
      current !== last &&
        h('p.muted', {}, `Has everything saved before ${new Date(current).toLocaleString()}`),
      ...notes.map((note) => h('p.note', {}, sentence(note))),
      status && h('div.actions', {}, controls(paused)),
      ...(status ? meteredControls(status.metered) : []),
    ]);
  };
  return { element: pill, update, showSilence: () => show(null, SILENT) };
}

function noticesOf(status) {
  const leftOut = status.sync.left_out.map((what) => `Not synced: ${what}`);
  return [...status.notices, ...status.warnings, ...leftOut];
}

function controls(paused) {
  // A failure also ends the event stream, which then says so.
  const setOnline = (online) => () => call('PUT', '/v1/online', { online }).catch(() => {});
  return paused
    ? [button('primary', 'Go online', setOnline(true))]
    : [
        button('primary', 'Sync now', setOnline(true)),
        button('plain', 'Work offline', setOnline(false)),
      ];
}

function meteredControls(metered) {
  const toggle = () => call('PUT', '/v1/metered', { metered: !metered }).catch(() => {});
  return [
    h('div.actions', {}, button('plain', `Mark link as ${metered ? 'un' : ''}metered`, toggle)),
    h('p.muted', {}, 'On a metered link, others’ photos are downloaded only when you ask.'),
  ];
}

function photosToSend({ to_send: left, total, bytes_to_send: bytes }) {
  if (left > 0) return `${left.toLocaleString()} of ${count(total, 'photo')} to send`;
  return bytes > 0 && 'previews to send';
}

const DAY_AND_MINUTE = { month: 'short', day: 'numeric', hour: 'numeric', minute: '2-digit' };

function summarize(status, unsent, mayLack) {
  if (!status) {
    return {
      tone: 'bad',
      title: 'App not running',
      detail: HOW_TO_START,
    };
  }
  const unstored = 'This page has edits that are not yet on the device’s disk.';
  if (unsent === 'unsent') return { tone: 'bad', title: 'Not stored yet', detail: unstored };
  const waiting = status.unacked_changes;
  const photos = photosToSend(status.attachments);
  const onlyPhotos = !unsent && waiting === 0 && photos && `text saved, ${photos}`;
  // Such as an admission or a change of rights, which is neither an edit nor a photo.
  const others = waiting === 0 && !photos ? status.unacked_items : 0;
  const facts = [
    unsent ? 'storing…' : waiting + others > 0 && `${(waiting + others).toLocaleString()} to send`,
    onlyPhotos || photos,
    mayLack && 'edits may be missing',
    status.metered && 'metered',
    noticesOf(status).length > 0 && 'see notice',
  ];
  const titled = (title) => [title, ...facts.filter(Boolean)].join(' · ');
  const unsaved = [waiting > 0 && count(waiting, 'change'), photos, others > 0 && count(others, 'item')]
    .filter(Boolean)
    .join(', and ');
  const stored = unsaved
    ? `Not known to be saved: ${unsaved}. The next sync saves everything.`
    : 'Nothing is waiting to be sent.';
  const detail = unsent ? unstored : stored;
  const { phase } = status.sync;
  if (phase === 'offline') return { tone: 'idle', title: titled('Working offline'), detail };
  if (phase === 'waiting') return { tone: 'idle', title: titled('Not synced'), detail };
  if (phase === 'incomplete') {
    const spaces = [...new Set(status.sync.causes.map((cause) => cause.space))];
    const where = spaces.length > 2 ? count(spaces.length, 'space') : spaces.join(', ');
    const asOf = new Date(status.sync.rest_synced_as_of).toLocaleString([], DAY_AND_MINUTE);
    const rest = `The rest is synced as of ${asOf}. This catches up by itself once it can.`;
    return { tone: 'idle', title: titled(`Not up to date in ${where}`), detail: unsent ? unstored : rest };
  }
  if (status.sync.delays.length > 0)
    return { tone: 'idle', title: titled('Not getting through'), detail };
  if (phase === 'slow_link' && !unsaved && !unsent) {
    const time = new Date(status.sync.current_as_of).toLocaleTimeString();
    return { tone: 'idle', title: titled(`Current as of ${time}`), detail };
  }
  const due = status.metered ? 0 : status.attachments.to_fetch;
  const toFetch = due > 0 && `${count(due, 'photo')} to fetch`;
  if (phase !== 'up_to_date' || unsaved || unsent) {
    const doing = onlyPhotos || photos || toFetch;
    return { tone: 'busy', title: doing ? `Syncing · ${doing}` : 'Syncing…', detail };
  }
  facts.push(toFetch);
  // Only the last leased read proves it. Pushes since then may have been lost.
  const proved = new Date(status.sync.up_to_date_as_of).toLocaleString([], DAY_AND_MINUTE);
  const title = `${titled('Up to date')} · as of ${proved}`;
  return { tone: facts.some(Boolean) ? 'idle' : 'good', title, detail };
}
