// The warning about edits that the device has not stored, and the ways to keep them.

import { button, h, icon, redraw } from './dom.js';
import { contentOf, othersDrafts } from './drafts.js';
import { saveAs } from './host.js';
import { captionOf, titleOf } from './layout.js';
import { blockedPorts } from './ports.js';
import { isUnreadElsewhere, setUnread } from './remarks.js';
import { aboutReport } from './warnings.js';

/**
 * The badge for the reports that pass the test, or undefined if the device has all that was done to
 * them, in these editors and in other tabs.
 */
export function unsentStatus(editors, test = () => true) {
  const own = editors.filter(test);
  if (own.some((editor) => editor.outbox.problem || editor.typingStatus === 'unsent')) return 'unsent';
  const isStoring = own.some((editor) => editor.outbox.isBusy || editor.typingStatus);
  return isStoring || [...othersDrafts.values()].some(test) ? 'storing' : undefined;
}

/** The `space`, `name` and `value` of each report with edits that the device has not stored. */
export function unsentReports(editors) {
  return [...editors.filter((editor) => !editor.outbox.isEmpty), ...othersDrafts.values()];
}

export function unsentWarnings(editors) {
  const element = h('div.unsent-list', { role: 'alert' });
  addEventListener('beforeunload', (event) => {
    if (editors().some(({ outbox, remarks, typingStatus }) => !outbox.isEmpty || remarks.length > 0 || typingStatus))
      event.preventDefault();
  });
  let isElsewhere = false;
  const update = () => {
    const stuck = editors().filter((editor) => editor.outbox.problem);
    const wordings = stuck.map(wordingOf);
    const alike = (wording) => stuck.filter((editor, at) => wordings[at] === wording);
    const remarked = editors().filter((editor) => editor.remarks.length > 0);
    setUnread(remarked.length > 0);
    const data = [
      isElsewhere,
      wordings,
      remarked.map(({ name, isErased, remarks }) => [name, isErased, remarks]),
      [...blockedPorts.keys()],
    ];
    redraw(element, data, () => [
      ...[...new Set(wordings)].map(alike).map(warning),
      ...remarked.map(remark),
      isElsewhere && remarkElsewhere(),
      ...[...blockedPorts].map(blockedPort),
    ]);
  };
  const checkOtherTabs = async () => {
    isElsewhere = await isUnreadElsewhere();
    update();
  };
  return { element, update, checkOtherTabs };
}

function keeping(draft) {
  if (draft?.isKept) return ' This browser keeps them, encrypted, unless its window is private.';
  const why = draft?.hasFailed ? ' This browser cannot keep them, so the report is locked.' : '';
  return `${why} They may be lost if this page closes.`;
}

function wordingOf({ space, name, isErased, outbox, draft }) {
  return JSON.stringify([space, name, isErased, outbox.problem.message, keeping(draft)]);
}

/** A tab that has taken over another's edits may have two editors of one report. */
function warning(editors) {
  const [editor] = editors;
  const { outbox } = editor;
  const discard = () =>
    confirm('Discard the edits that were not stored?') && editors.forEach((each) => each.discard());
  const kept = keeping(editor.draft);
  const advice = outbox.isRefused ? kept : ` They are stored as soon as it is back.${kept}`;
  const retry =
    outbox.problem.code === 'deleted'
      ? button('plain', 'Restore report', () => editor.restore())
      : button('plain', 'Try again', () => editors.forEach((each) => each.outbox.flush()));
  return banner(
    `Your latest edits to “${titleOf(editor.name, editor.value)}” are not stored. `,
    (editor.isErased ? 'The report was erased for good.' : aboutReport(editor.name, outbox.problem.message)) + advice,
    outbox.isRefused && !editor.isErased && retry,
    button('plain', 'Save a copy', () => editors.forEach(saveCopy)),
    outbox.isRefused && button('danger', 'Discard', discard),
  );
}

function remark(editor) {
  return banner(
    `“${titleOf(editor.name, editor.value)}”: `,
    editor.remarks.map((each) => aboutReport(editor.name, each)).join(' '),
    button('plain', 'OK', () => editor.dismissRemarks()),
  );
}

function remarkElsewhere() {
  return banner('An edit was not made, or was cut short. ', 'Another tab of this app says which.');
}

function blockedPort([port, { dismiss, needsReload }]) {
  const advice = needsReload ? 'Reload to fetch them.' : 'End the program that holds that port.';
  return banner(
    'Edits from a time when the app was down may be missing here. ',
    `It ran on port ${port} then, and this browser gives them up only there. ${advice}`,
    needsReload && button('plain', 'Reload', () => location.reload()),
    button('plain', 'There were none', dismiss),
  );
}

/** Says that the device no longer has a space, until the user has read it. */
export function spaceGone(name) {
  const element = banner(
    `The space “${name}” is no longer on this device. `,
    'It was erased here after this device was removed from it.',
    button('plain', 'OK', () => element.remove()),
  );
  return h('div.unsent-list', { role: 'alert', 'data-gone': name }, element);
}

function banner(lead, text, ...actions) {
  return h(
    'div.unsent-warning',
    {},
    icon('alert'),
    h('p', {}, h('strong', {}, lead), text),
    h('div.actions', {}, actions),
  );
}

async function saveCopy(editor) {
  saveAs(`${editor.name}.json`, new Blob([JSON.stringify(editor.asTyped, null, 2)]));
  for (const { photo } of editor.outbox.writes) {
    const content = photo && (await contentOf(photo));
    if (content) saveAs(captionOf(photo.name), new Blob([content]));
  }
}
