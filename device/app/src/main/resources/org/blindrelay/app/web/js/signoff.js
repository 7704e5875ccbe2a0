// A report's sign-offs: who signed, what was amended since, and signing and issuing it.
import { call, download } from './api.js';
import { markOf } from './differences.js';
import { button, fill, h, icon, moment, redraw, reportSheet, sentence } from './dom.js';
import { pastForm } from './history.js';
import { offerIssued, saveAs } from './host.js';
import { asText, captionOf, fieldAt, labelOf, rowLabel, titleOf, wordsOf } from './layout.js';
import { parentOf } from './patch.js';
import { pictureAt } from './photos.js';

const LISTED = 200;
const OTHER_KEYS = 'The customer would also read these fields, which are not on the form:';
const FILES_LEFT_OUT = 'The customer’s copy lacks these files, which are in none of its fields, or in an internal one too:';
const UNREAD_REPORT = 'The report has just changed. Read it as it shows now, and then sign.';
const UNREAD_FIELD = 'A shipmate changed the field that you were in. Read it as it shows now, and then sign.';
const BEHIND = 'What shows below may not be what was signed, until you leave the field that you are in.';
const TITLES = {
  signed: 'Signed off',
  split: 'Different versions were signed off',
  amended: 'Amended since it was signed off',
  withdrawn: 'Not signed off: the signer’s right was withdrawn',
  unknown: 'This report may be signed off. A sync will tell.',
};

/** The notice above a signed report, and the `button` that signs one. */
export function signOffSection(editor, canWrite) {
  const element = h('section.sign-off', { role: 'status' });
  // The press takes the caret from its field, and only then does the page show what it held back.
  const look = () => ({ arrivals: editor.arrivals, isAside: editor.isTypingAside() });
  let atPress;
  const sign = ({ detail: presses }) => {
    const { arrivals, isAside } = (presses > 0 && atPress) || look();
    const isOutdated = arrivals !== editor.arrivals || editor.isKeepingRow;
    showSigning(editor, isAside ? UNREAD_FIELD : isOutdated && UNREAD_REPORT);
  };
  const signer = button('primary', 'Sign off', sign, 'check');
  signer.addEventListener('pointerdown', () => (atPress = look()));
  const amend = () => editor.amend();
  const item = (signOff) => {
    const isOther = stands(signOff) && !isOfShown(editor, signOff);
    const actions = [
      (!isOfShown(editor, signOff) || editor.isBehind) &&
        button('plain', 'See what was signed', () => showSigned(editor, signOff)),
      stands(signOff) && button('plain', 'Issue', () => issue(editor, signOff), 'printer'),
    ];
    const words = h('p', {}, describe(signOff), isOther && ' · not the version below');
    return h('div.signature', {}, words, h('div.actions', {}, actions));
  };
  let wasSigned = false;
  const update = (isShown) => {
    const { signOffs, signedAsShown, isSigned, isAhead } = editor;
    const isSplit = signOffs.filter(stands).some((each) => !isOfShown(editor, each));
    const ifSigned = isAhead ? 'amended' : isSplit ? 'split' : 'signed';
    const state = editor.signOff === 'signed' ? ifSigned : editor.signOff;
    const isBehind = editor.isBehind && editor.signOff === 'signed';
    element.hidden = !isShown || state === 'unsigned';
    element.dataset.state = state;
    const isUnconfirmed = isAhead && editor.signOff === 'signed';
    signer.hidden = !isShown || !editor.maySign || (state === 'signed' && editor.review.state === 'none') || isUnconfirmed;
    redraw(element, [state, signOffs, signedAsShown, isSigned, isBehind, canWrite()], () => [
      h('h2', {}, icon(state === 'signed' ? 'lock' : 'alert'), TITLES[state]),
      state === 'amended' && h('p', {}, 'What shows below includes edits that nobody has signed.'),
      state === 'split' && h('p', {}, 'Each stands until the report is signed off again.'),
      isBehind && h('p', {}, BEHIND),
      ...signOffs.toReversed().map(item),
      isSigned && canWrite() && h('div.actions', {}, button('plain', 'Amend report', amend)),
    ]);
    // It says why the form has just been locked.
    if (isSigned && !wasSigned) element.closest('.scroll')?.scrollTo(0, 0);
    wasSigned = isSigned;
  };
  return { element, button: signer, update };
}

function describe({ signer, person, signed_at: time, reason, replaced, withdrawn }) {
  const facts = [
    `Signed by ${person ? `${person} (${signer})` : signer}, ${moment(time)} by its clock`,
    reason && `Reason: ${reason}`,
    replaced && 'replaced',
    withdrawn && 'signer’s right withdrawn',
  ];
  return facts.filter(Boolean).join(' · ');
}

function stands({ replaced, withdrawn }) {
  return !replaced && !withdrawn;
}

function isOfShown(editor, { id }) {
  return editor.signedAsShown.includes(id) && !editor.isAhead;
}

async function issue(editor, { id, signer }) {
  const whose = editor.signOffs.filter(stands).length > 1 ? `, as signed by ${signer}` : '';
  try {
    const { other_keys: keys, needs_copy: isCopy, files_left_out: lacking } = await call('GET', editor.path('sign-offs', id, 'other-keys'));
    const hasOthers = !isCopy && keys.length > 0;
    if (hasOthers && !confirm(`${OTHER_KEYS} ${keys.join(', ')}. Issue it with them?`)) return;
    if (lacking.length > 0 && !confirm(`${FILES_LEFT_OUT} ${lacking.map(captionOf).join(', ')}. Issue it without them?`)) return;
    const bytes = await downloadSigned(editor, id, `issue?with_other_keys=${hasOthers}`, isCopy ? 'fetch-copy' : 'fetch');
    const signed = await call('GET', editor.path('sign-offs', id));
    // A form's title is that of all its reports.
    const { title, vessel, date } = signed.value;
    const particulars = title ? [] : [vessel, date].map(asText).filter(Boolean);
    const name = [titleOf(editor.name, signed.value), ...particulars].join(', ') + whose;
    if (isCopy && signed.attachments.length > 0) offerOriginals(editor, id, name);
    offerIssued(`${name}.html`, bytes);
  } catch (error) {
    editor.remark(`Nothing was issued: ${error.message}`);
  }
}

/** Syncs may have left some of its files on the cluster. */
function downloadSigned(editor, id, what, fetching) {
  const signOff = editor.path('sign-offs', id);
  return download(`${signOff}/${what}`).catch(async (error) => {
    if (!error.message.includes('is not on this device')) throw error;
    await call('POST', `${signOff}/${fetching}`);
    return download(`${signOff}/${what}`);
  });
}

function offerOriginals(editor, id, name) {
  const outcome = h('div', { role: 'status' });
  const save = async () => {
    fill(outcome, h('p.muted', {}, 'Gathering the originals…'));
    saveAs(`${name}, originals.zip`, await downloadSigned(editor, id, 'originals', 'fetch'));
    fill(outcome);
  };
  const saver = button('plain', 'Save the originals', () => save().catch((error) => fill(outcome, failure(error))));
  reportSheet('The originals', h('p', {}, 'The issued file has previews, so that it can be mailed. The original photos go apart.'), saver, outcome);
}

function failure(error) {
  return h('p.problem', { role: 'alert' }, sentence(error.message));
}

function list(heading, lines) {
  const more = lines.length > LISTED && `and ${lines.length - LISTED} more`;
  const shown = [...lines.slice(0, LISTED), more].filter(Boolean).map((line) => h('p', {}, line));
  return lines.length > 0 && h('div.note', {}, h('strong', {}, heading), shown);
}

async function amendmentsOf(editor, signOff) {
  const present = await call('GET', editor.path('sign-offs', signOff.id, 'amendments'));
  const line = ({ pointer, before, after }) => {
    const verb = before === null ? 'Added' : after === null ? 'Removed' : 'Replaced';
    if (pointer.startsWith('attachment:')) return `${verb} photo ${captionOf(before ?? after)}`;
    const isPhoto = fieldAt(parentOf(pointer), editor.value)?.kind === 'photos';
    const place = isPhoto ? parentOf(pointer) : pointer;
    const field = fieldAt(place, editor.value);
    const [from, to] = [before, after].map((value) =>
      wordsOf(isPhoto && value !== null ? [value] : (value ?? ''), field),
    );
    if (field?.kind !== 'row' || verb === 'Replaced')
      return `${labelOf(place, editor.value)}: ${from} → ${to}`;
    const row = rowLabel(field.list, Number(pointer.split('/').at(-1)));
    return `${verb} ${row}: ${before === null ? to : from}`;
  };
  const marked = (each) => line(each) + (each.after === null ? '' : markOf(present, each.pointer));
  return list(`Amended since ${signOff.signer} signed:`, present.amendments.map(marked));
}

async function showSigned(editor, signOff) {
  const body = h('div', {}, h('p.muted', {}, 'Reading the signed version…'));
  reportSheet('The signed version', body);
  try {
    const path = (...rest) => editor.path('sign-offs', signOff.id, ...rest);
    const form = pastForm(editor, await call('GET', path()), (name) => pictureAt(path('attachments', name)));
    fill(body, h('p', {}, describe(signOff)), await amendmentsOf(editor, signOff), form.element);
    form.update();
  } catch (error) {
    fill(body, failure(error));
  }
}

/** It signs the version that shows when it opens. The device refuses if another has come since. */
async function showSigning(editor, unread) {
  const body = h('div', {}, h('p.muted', {}, 'Checking the report…'));
  const dialog = reportSheet('Sign off this report', body);
  if (unread) return fill(body, list('It cannot be signed yet:', [unread]));
  const seen = editor.versionShown;
  if (!seen) return fill(body, h('p.note', {}, 'Your edits are still being stored. Try again.'));
  const standing = editor.signOffs.filter(stands);
  const answer = await call('GET', editor.path('problems')).catch((error) => error);
  if (answer instanceof Error) return fill(body, failure(answer));
  const obstacles = [
    ...(editor.conflicts.length > 0 ? ['Settle what is under “to decide”.'] : []),
    ...answer.problems.map((each) => `${labelOf(each.pointer, editor.value)} ${each.message}.`),
  ];
  if (obstacles.length > 0) return fill(body, list('It cannot be signed yet:', obstacles));

  const amendments = await Promise.all(
    standing.map((each) => amendmentsOf(editor, each).catch(failure)),
  );
  const reason = h('textarea', { name: 'reason', rows: 2, maxlength: 2000 });
  const outcome = h('div');
  const sign = async () => {
    await call('POST', editor.path('sign-offs'), { seen, reason: reason.value.toWellFormed() });
    editor.refresh();
    dialog.close();
  };
  const refuse = async (error) => {
    fill(outcome, failure(error));
    const state = await call('GET', editor.path('state')).catch(() => undefined);
    if (!state || String(state.heads) === String(seen)) return;
    // No further try could sign the version that was read.
    signer.replaceWith(button('primary', 'Read it again', () => dialog.close()));
  };
  const signer = button('primary', 'Sign this version', () => sign().catch(refuse));
  const label = standing.some((each) => !isOfShown(editor, each)) ? 'Why it was amended. The customer reads this.' : 'Remark for the customer, if any';
  return fill(
    body,
    h('p', {}, 'You sign the report as it shows now. Any later edit will show as an amendment.'),
    amendments,
    h('label.field', {}, h('span', {}, label), reason),
    outcome,
    signer,
  );
}
