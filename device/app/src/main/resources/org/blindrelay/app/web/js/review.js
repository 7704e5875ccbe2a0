// A report's review: submitting it, commenting on its fields, and returning it.

import { call } from './api.js';
import { button, count, enabledButton, fill, h, icon, moment, redraw, reportSheet, sentence } from './dom.js';
import { labelOf } from './layout.js';

const MAX_CHARACTERS = 4000;
const TITLES = {
  none: 'Comments',
  submitted: 'Submitted for review',
  returned: 'Returned by its reviewer',
  unknown: 'This report has review notes. A sync will bring them.',
};
const DEEDS = { submit: 'submitted it', return: 'returned it', close: 'signed it off' };
const indexes = new WeakMap();

/** The notice above a report in review, and the `buttons` below any. `goTo` shows a place. */
export function reviewSection(editor, canWrite, goTo) {
  const element = h('section.review', { role: 'status' });
  const lacks = ({ length }) => length > 0 && h('p.note', {}, `It has ${count(length, 'problem')}, and cannot be signed yet.`);
  const ask = (title, label, target) => () =>
    showNoting(editor, { title, label, target, earlier: [target === 'submit' && lacks(editor.problems)] });
  const submit = button('plain', 'Submit for review', ask('Submit for review', 'Remark for the reviewer, if any', 'submit'));
  const sendBack = button('plain', 'Return', ask('Return this report', 'What is to be done', 'return'));
  const toggle = () => editor.setCommenting(!editor.isCommenting);
  const comment = button('plain', 'Comment on fields', toggle);
  const buttons = h('div.actions.reviewing', {}, comment, submit, sendBack);

  const item = (note) => {
    const place = note.kind === 'comment' && labelOf(note.pointer, editor.value);
    const deed = place ? ['on ', enabledButton('a.link', () => goTo(note.pointer), place)] : DEEDS[note.kind];
    const about = h('small', {}, `${authorOf(note)}, ${moment(note.time)}, `, deed);
    return h('div.remark', {}, about, note.text && h('p', {}, note.text));
  };
  const update = (isShown) => {
    const { state, notes } = editor.review;
    element.hidden = !isShown || (state === 'none' && notes.length === 0);
    element.dataset.state = state;
    buttons.hidden = !isShown || !canWrite();
    submit.hidden = state === 'submitted' || editor.signOff === 'signed';
    sendBack.hidden = !editor.maySign || state !== 'submitted';
    comment.firstChild.textContent = editor.isCommenting ? 'Stop commenting' : 'Comment on fields';
    redraw(element, [state, notes], () => {
      // What came before the last submission or sign-off has been dealt with.
      const last = notes.findLastIndex(({ kind }) => kind === 'submit' || kind === 'close');
      const from = state === 'returned' ? Math.min(last, notes.findLastIndex(({ kind }) => kind === 'return')) : last;
      const [earlier, current] = [notes.slice(0, Math.max(from, 0)), notes.slice(Math.max(from, 0))];
      return [
        h('h2', {}, icon(state === 'returned' ? 'alert' : 'clock'), TITLES[state]),
        earlier.length > 0 && h('details', {}, h('summary', {}, `Earlier notes (${earlier.length})`), earlier.map(item)),
        ...current.map(item),
      ];
    });
  };
  return { element, buttons, update };
}

function authorOf({ author, person }) {
  return person ? `${person} (${author})` : author;
}

function commentsAt({ review }, pointer) {
  if (!indexes.has(review)) {
    const byPlace = new Map();
    for (const note of review.notes.filter(({ kind }) => kind === 'comment')) {
      byPlace.set(note.pointer, [...(byPlace.get(note.pointer) ?? []), note]);
    }
    indexes.set(review, byPlace);
  }
  return indexes.get(review).get(pointer) ?? [];
}

/** Returns what keeps a field's comments in it. A cell of a table has room only for a button. */
export function fieldComments(editor, place, parent, isBrief) {
  let element = null;
  const open = (event) => {
    // It may be inside a label, which would pass the tap on.
    event?.preventDefault();
    const pointer = place();
    const earlier = commentsAt(editor, pointer).map(quote);
    showNoting(editor, { title: labelOf(pointer, editor.value), label: 'Comment', target: 'comments', pointer, earlier });
  };
  const quote = (note) => h('p', {}, h('strong', {}, `${authorOf(note)}: `), note.text);
  const briefButton = ({ length }) => {
    const opener = enabledButton('a.link', open, icon('comment'), length > 0 && `${length}`);
    opener.ariaLabel = length === 0 ? 'Comment' : `Comments (${length})`;
    return opener;
  };
  return () => {
    const notes = commentsAt(editor, place());
    const shows = notes.length > 0 || editor.isCommenting;
    if (!element && !shows) return;
    element ??= parent.appendChild(h('div.comments'));
    element.hidden = !shows;
    redraw(element, notes, () =>
      isBrief ? [briefButton(notes)] : [...notes.map(quote), enabledButton('a.link', open, notes.length === 0 ? 'Comment' : 'Reply')],
    );
  };
}

/** The sheet stays, with its text, until the device has the note. */
function showNoting(editor, { title, label, target, pointer, earlier = [] }) {
  const text = h('textarea', { name: 'note', rows: 3, maxlength: MAX_CHARACTERS });
  const outcome = h('div');
  // A note is about the version on the screen, in which its row has this place.
  let seen = editor.versionShown;
  const send = async () => {
    seen ??= editor.versionShown;
    if (!seen) throw new Error('your edits are still being stored. Try again');
    await call('POST', editor.path(target), { seen, text: text.value.toWellFormed(), ...(pointer && { pointer }) });
    editor.refresh();
    dialog.close();
  };
  const refuse = (error) => fill(outcome, h('p.problem', { role: 'alert' }, sentence(error.message)));
  const verb = { comments: 'Add comment', submit: 'Submit it', return: 'Return it' }[target];
  const field = h('label.field', {}, h('span', {}, label), text);
  const dialog = reportSheet(title, earlier, field, outcome, button('primary', verb, () => send().catch(refuse)));
  text.focus();
}
