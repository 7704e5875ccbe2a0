// The open report: its toolbar and its form.

import { carryOver } from './carry.js';
import { checker } from './checking.js';
import { conflictsButton, conflictsSection } from './conflicts.js';
import { button, closeReportSheets, h, iconButton, redraw } from './dom.js';
import { reportForm } from './form.js';
import { formOf, formTitleOf } from './forms.js';
import { heldNotice } from './held.js';
import { showHistory } from './history.js';
import { printPage } from './host.js';
import { photosSection } from './photos.js';
import { reviewSection } from './review.js';
import { signOffSection } from './signoff.js';
import { badge } from './status.js';
import { aboutReport } from './warnings.js';

const CHOOSERS = 'select, [type=radio], [type=checkbox]';

export function reportView(editor, { onBack, onOpen, canWrite, isAdmin, statusOf, deviceName }) {
  const mayEdit = () => canWrite() && !editor.isLocked && !editor.isSigned;
  const photos = photosSection(editor);
  const form = reportForm(editor, {
    above: [conflictsSection(editor)],
    photos,
  });
  const state = h('span.state', { role: 'status' });
  const notes = h('div.report-notes');
  const held = heldNotice(editor, isAdmin);
  const signOff = signOffSection(editor, canWrite);
  const review = reviewSection(editor, canWrite, goTo);
  const next = carryOver(editor, { canWrite, deviceName, onOpen });
  const check = checker(editor, () => element.isConnected && update());
  const remove = button(
    'danger',
    'Delete report',
    () => confirm('Delete this report for everyone?') && editor.delete(),
    'trash',
  );
  const print = () => {
    element.querySelector('.pages')?.unfold();
    return photos.loadAll().then(printPage);
  };
  const printer = button('plain', 'Print', print, 'printer');
  const back = button('back', 'Reports', onBack, 'back');
  const past = iconButton('History', 'clock', () => showHistory(editor, mayEdit));
  const undo = iconButton('Undo', 'undo', () => editor.reverse('undo'));
  const redo = iconButton('Redo', 'redo', () => editor.reverse('redo'));
  [undo, redo].forEach((arrow) => arrow.classList.add('repeats'));
  const toDecide = conflictsButton(editor);
  // The browser's own undo would take back typing, shipmates' too, wherever the focus is.
  const reverse = (event, isRedo) => {
    event.preventDefault();
    if (!isElsewhere() && !document.querySelector('dialog[open]')) (isRedo ? redo : undo).click();
  };
  const isElsewhere = () => document.activeElement?.matches('[type=search]');
  const onkeydown = (event) => {
    if (!(event.ctrlKey || event.metaKey) || event.altKey || isElsewhere()) return;
    const key = event.key.toLowerCase();
    if (key === 'z') reverse(event, event.shiftKey);
    else if (key === 'y' && event.ctrlKey) reverse(event, true);
    else if (key === 'p' && !event.shiftKey && !document.querySelector('dialog[open]')) {
      // The browser would not wait for the photos.
      event.preventDefault();
      print();
    }
  };
  addEventListener('keydown', onkeydown);
  const onbeforeinput = (event) => {
    if (event.inputType.startsWith('history')) reverse(event, event.inputType === 'historyRedo');
  };
  const above = [...held.elements, notes, signOff.element, review.element, next.source];
  const page = [...above, form.element, review.buttons, signOff.button, next.button, printer, remove];
  const element = h(
    'article.report',
    { onbeforeinput, onchange: ({ target }) => target.matches(CHOOSERS) && check.soon() },
    h('header.toolbar', {}, back, state, toDecide.element, undo, redo, past),
    h('div.scroll', {}, h('div.page', {}, page)),
  );

  // A sign-off that arrives locks the form only once the field is left, or keys would be lost.
  const isTyping = () =>
    !form.element.disabled &&
    form.element.contains(document.activeElement) &&
    document.activeElement.matches('textarea, input:not([type])');
  form.element.addEventListener('focusout', () => editor.isSigned && queueMicrotask(update));

  function goTo(pointer) {
    element.querySelector('.pages')?.turnToPlace(pointer);
    const places = [...form.element.querySelectorAll('[data-place]')];
    const nearest = places.findLast(({ dataset, hidden }) => !hidden && `${pointer}/`.startsWith(`${dataset.place}/`));
    if (pointer !== nearest?.dataset.place) nearest?.querySelector('.grid')?.showPlace(pointer);
    nearest?.scrollIntoView({ block: 'center' });
  }

  function update() {
    const { absence } = editor;
    if (editor.isErased) closeReportSheets();
    const status = statusOf(editor.name) ?? editor.status;
    const shown = editor.loaded && !absence;
    redraw(state, [shown, status], () => [shown && badge(status)]);
    state.toggleAttribute('data-behind', editor.isBehind);
    form.element.hidden = printer.hidden = !shown;
    form.element.disabled = !canWrite() || editor.isLocked || (editor.isSigned && !isTyping());
    undo.disabled = !mayEdit() || editor.steps.undo.length === 0;
    redo.disabled = !mayEdit() || editor.steps.redo.length === 0;
    remove.hidden = !shown || !canWrite() || editor.isSigned;
    const deleted = absence?.code === 'deleted';
    const contested = deleted && editor.conflicts[0];
    const [deleter, author] = contested ? contested.values.map((value) => value.author) : [];
    const lines = absence
      ? [
          deleted ? 'This report is deleted.' : editor.held.length === 0 && absence.message,
          contested && `Note that ${deleter} deleted it without having seen edits by ${author}.`,
        ]
      : [
          editor.isOutOfReach && 'This report can be shown once the app is running again.',
          !canWrite() && 'This device can read this report, but not edit it.',
          formOf(editor.value).isMissing && !formTitleOf(editor.value) && 'This report’s form has not reached this device yet.',
          // Held edits have a notice of their own.
          ...editor.warnings.filter((warning) => !/^\d+ edits? by .* held/.test(warning)),
        ];
    redraw(notes, [lines, canWrite()], () => [
      ...lines.filter(Boolean).map((line) => h('p.note', {}, aboutReport(editor.name, line))),
      deleted && canWrite() && button('primary', 'Restore report', () => editor.restore()),
      contested && canWrite() && button('plain', 'Keep deleted', () => editor.choose(contested, 0)),
    ]);
    held.update();
    [signOff, review, next].forEach((part) => part.update(shown));
    check.later();
    form.update();
    toDecide.update(!mayEdit());
  }

  const dispose = () => {
    removeEventListener('keydown', onkeydown);
    closeReportSheets();
    element.querySelector(':focus')?.blur();
    editor.endUndo();
    editor.amend(false);
    editor.isCommenting = false;
    editor.setComposing(false);
    form.dispose();
  };
  return { editor, element, update, dispose };
}
