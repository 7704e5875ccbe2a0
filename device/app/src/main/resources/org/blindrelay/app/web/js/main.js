// Puts the page together, and feeds it the device's events.
// Which report is open is kept out of the address, since browsers record addresses unencrypted.

import { SILENCE_MS, call, listen } from './api.js';
import { fill, h, icon, redraw } from './dom.js';
import { forgetErased, resumeDrafts } from './drafts.js';
import { Editor } from './editor.js';
import { fleetButton } from './fleet.js';
import { chooseForm, loadBuiltInForm, loadForms } from './forms.js';
import { resumeCamera, settingsButton } from './host.js';
import { indexingNotice } from './indexing.js';
import { invitationsButton } from './invitations.js';
import { joiningNotice } from './joining.js';
import { blankReport } from './layout.js';
import { reportList } from './list.js';
import { blockedPorts, watchFormerPorts } from './ports.js';
import { printReportsAsText } from './print.js';
import { reportView } from './report.js';
import { newName } from './search.js';
import { acceptLink } from './session.js';
import { isUnsaved, syncStatus } from './status.js';
import { lastPlace, rememberPlace, unlockStorage } from './storage.js';
import { guardTaps } from './taps.js';
import { spaceGone, unsentReports, unsentStatus, unsentWarnings } from './unsent.js';

const RECONNECT_MS = 500;
const RECHECK_MS = 2000;
const STORAGE_MS = 20_000;

/** The open report's editor, and any others with edits to send or to undo. */
let editors = [];
let status = null;
let space = null;
let view = null;
let connecting = false;
let inTouch = true;
let isSilent = false;
/** The space whose forms were read since the device's status last changed. */
let formsReadIn = null;

const invitations = invitationsButton();
const joining = joiningNotice();
const sync = syncStatus();
const unsent = unsentWarnings(() => editors);
const list = reportList({
  onOpen: (itsSpace, name) => {
    spaces.value = space = itsSpace;
    open(name);
  },
  onNew: () => {
    const asked = space;
    chooseForm(asked, (form) => asked === space && create(form));
  },
  onImported: () => editors.filter((each) => each.space === space).forEach((each) => each.forgetSteps()),
  statusOf,
  unsent: () => unsentReports(editors),
});
const fleet = fleetButton();
const device = h('span.device');
const spaces = h('select', {
  'aria-label': 'Space',
  hidden: true,
  onchange: () => enter(spaces.value),
});
const pane = h('main');

function role() {
  return status?.spaces.find((each) => each.name === space)?.role;
}

function isAdmin() {
  return role() === 'admin';
}

function canWrite() {
  return ['writer', 'admin'].includes(role());
}

/** A report's badge, if any tab has edits of it that the device may not. */
function statusOf(name, itsSpace = space) {
  return unsentStatus(editors, (each) => each.space === itsSpace && each.name === name);
}

function enter(name) {
  space = name;
  open(null);
}

function open(name) {
  view?.dispose();
  editors = editors.filter(
    ({ outbox, steps, remarks }) => outbox.isBusy || steps.count + remarks.length > 0,
  );
  const context = {
    onBack: () => open(null),
    onOpen: (other) => opened === view && open(other),
    deviceName: () => status.device,
    isAdmin,
    canWrite,
    statusOf,
  };
  view = name === null ? null : reportView(editorOf(name), context);
  fill(pane, view?.element ?? placeholder('Choose a report, or start a new one.'));
  const opened = view;
  document.body.classList.toggle('reading', view !== null);
  rememberPlace({ space, name });
  // So that the browser's Back leads to the list. The entry names no report.
  if (view && !history.state && window === top) history.pushState('reading', '');
  readForms();
  view?.editor.refresh();
  update();
}

function readForms() {
  if (space === null || formsReadIn === space) return;
  formsReadIn = space;
  loadForms(space).then(update, () => {});
}

function editorOf(name) {
  const known = editors.find((each) => each.space === space && each.name === name);
  return known ?? newEditor(space, name);
}

function newEditor(itsSpace, name) {
  const editor = new Editor(itsSpace, name);
  editor.addEventListener('change', () => {
    // A field that is left by the tap that closes its report has its say only after that tap.
    if (editor.remarks.length > 0 && !editors.includes(editor)) editors.push(editor);
    update();
  });
  editors.push(editor);
  return editor;
}

function create(form) {
  const report = blankReport(form, status.device);
  const name = newName();
  editorOf(name).create(report);
  open(name);
  pane.querySelector(':is(input, textarea):enabled')?.focus();
}

function placeholder(text) {
  return h('div.placeholder', {}, icon('tablet'), h('p', {}, text));
}

function update() {
  list.select(space, view?.editor.name, {
    canWrite: canWrite(),
    isAdmin: isAdmin(),
    isAdministrator: status?.administrator,
    allSpaces: status?.spaces.map(({ name }) => name) ?? [],
  });
  unsent.update();
  view?.update();
  if (inTouch && isSilent) sync.showSilence();
  else sync.update(inTouch ? status : null, unsentStatus(editors), blockedPorts.size > 0);
}

function showStatus(latest) {
  // A space that shares its name has a suffix, which may come and go.
  const bare = ({ name }) => name.split('~')[0];
  const isGone = (known) => !latest.spaces.some((each) => bare(each) === bare(known));
  status?.spaces.filter(isGone).forEach(({ name }) => unsent.element.after(spaceGone(name)));
  document.querySelectorAll('[data-gone]').forEach((notice) => {
    if (!isGone({ name: notice.dataset.gone })) notice.remove();
  });
  const rights = (known) => JSON.stringify(known?.spaces.find(({ name }) => name === space));
  if (rights(status) !== rights(latest)) view?.editor.refresh();
  const roleIn = (known, { space: name }) => known?.spaces.find((each) => each.name === name)?.role;
  editors
    .filter((each) => each.outbox.isRefused && roleIn(status, each) !== roleIn(latest, each))
    .forEach((each) => each.outbox.flush());
  status = latest;
  fleet.hidden = !status.administrator;
  formsReadIn = null;
  inTouch = true;
  device.textContent = status.device;
  invitations.hidden = !status.administrator;
  joining.update(status);
  const names = status.spaces.map((each) => each.name);
  redraw(spaces, names, () => names.map((name) => h('option', { value: name }, name)));
  spaces.hidden = names.length === 0;
  document.body.classList.toggle('shut', names.length === 0);
  if (!names.includes(space)) enter(names[0] ?? null);
  if (space === null)
    fill(
      pane,
      placeholder('This device is in no space yet. Ask an administrator to add it to one.'),
    );
  spaces.value = space;
  update();
}

/**
 * A status that changes and changes back makes no event, but the page may have read it between. Nor
 * does one come for text that is saved while its sync still sends photos.
 */
function recheck() {
  if (status === null || document.hidden) return;
  const isSynced = ['up_to_date', 'slow_link', 'incomplete'].includes(status.sync.phase);
  const isTextSaved = status.sync.phase === 'syncing' && status.unacked_changes === 0;
  const isDoubtful = (shown) => (isSynced ? isUnsaved(shown) : isTextSaved && shown === 'on_device');
  if (isDoubtful(view?.editor.status)) view.editor.refresh();
  if (list.showsAny(isDoubtful)) list.refresh();
}

/** With no event, anything may have changed. A report that is not open may still show its title. */
function refresh(event) {
  const concerns = (report) =>
    !event ||
    (event.space === report.space &&
      (event.restarted || event.documents.some(({ name }) => name === report.name)));
  if (!event || event.space === space || list.searchesEverywhere()) list.refresh();
  const isShown = (editor) => editor === view?.editor || editor.remarks.length > 0;
  editors.filter((each) => isShown(each) && concerns(each)).forEach((each) => each.refresh());
  // What the device refused may have lacked only this news, as after the space was downloaded again.
  editors.filter((each) => each.outbox.isRefused && concerns(each)).forEach((each) => each.outbox.flush());
  forgetErased(concerns).then(update);
}

function showSilence(isSo) {
  if (status === null || isSilent === isSo) return;
  isSilent = isSo;
  document.body.classList.toggle('following', !isSo);
  update();
}

function showFailure(error) {
  inTouch = false;
  sync.update(null);
  sync.element.hidden = error.code === 'unauthorized';
  if (error.code === 'unauthorized' && !view) {
    document.body.classList.add('shut');
    fill(
      pane,
      placeholder('To unlock this page, open the link or the file that “blindrelay app” printed.'),
    );
  }
}

/** The first event waits for all indexing, which the list's own indexes should be part of. */
async function showFirstStatus() {
  await unlockStorage();
  // Nothing can be typed before the browser is ready to keep it, unless that never happens.
  await readyToKeep();
  await lookAtFormerPorts();
  await loadBuiltInForm();
  const place = await lastPlace();
  showStatus(await call('GET', '/v1/status'));
  sync.element.hidden = false;
  if (place) goTo(place);
  resumeCamera(goTo);
}

/** Returns the editor of the report, unless its space has gone. */
function goTo(place) {
  if (!status.spaces.some((each) => each.name === place.space)) return undefined;
  spaces.value = space = place.space;
  open(place.name);
  return view?.editor;
}

/** The keeper comes first, since the calls that follow may take every connection to a busy app. */
async function reconnect() {
  await lookAtFormerPorts();
  await readyToKeep();
}

function readyToKeep() {
  return Promise.race([takeUpDrafts(), new Promise((resume) => setTimeout(resume, STORAGE_MS))]);
}

/** A full disk must not keep the reports from being read. */
function lookAtFormerPorts() {
  return watchFormerPorts(takeUpDrafts, () => status && update()).catch((error) => {
    if (error.code !== 'refused') throw error;
  });
}

/** Without storage there are no drafts, and the warning about unsent edits then says so. */
function takeUpDrafts() {
  return resumeDrafts(newEditor, () => status && update()).catch(() => {});
}

/** A browser allows a server six connections, so a tab that is out of sight gives up its stream. */
async function follow() {
  for (;;) {
    const hidden = new AbortController();
    document.onvisibilitychange = () => document.hidden && hidden.abort();
    connecting = !document.hidden;
    const unanswered = setTimeout(() => showSilence(true), SILENCE_MS);
    const onEvent = (event, data) => {
      clearTimeout(unanswered);
      if (event === 'status') showStatus(data);
      if (connecting) takeUpDrafts();
      if (connecting) refresh();
      else if (event === 'changes') refresh(data);
      sync.element.hidden = connecting = false;
      document.body.classList.add('following');
    };
    if (!document.hidden)
      await (status === null ? showFirstStatus() : reconnect())
        .then(() => listen(onEvent, showSilence, hidden.signal))
        .catch((error) => hidden.signal.aborted || showFailure(error));
    clearTimeout(unanswered);
    connecting = false;
    document.body.classList.remove('following');
    await new Promise((resume) => setTimeout(resume, RECONNECT_MS));
  }
}

sync.element.hidden = true;
const brand = h('span.brand', {}, h('img', { src: '/icon.svg', alt: '' }), device);
document.body.append(
  h('header.top', {}, brand, spaces, sync.element, invitations, fleet, settingsButton()),
  unsent.element,
  joining.element,
  indexingNotice(() => connecting || list.isLoading()),
  h('div.panes', {}, list.element, pane),
);
addEventListener('hashchange', acceptLink);
addEventListener('popstate', () => view && !history.state && !location.hash && open(null));
for (const type of ['pointerdown', 'beforeunload', 'visibilitychange']) {
  addEventListener(type, () => editors.forEach((editor) => editor.releaseKeys()), true);
}
setInterval(recheck, RECHECK_MS);
setInterval(readForms, RECHECK_MS);
setInterval(unsent.checkOtherTabs, RECHECK_MS);
setInterval(() => editors.forEach((editor) => editor.checkDraft()), RECHECK_MS);
guardTaps();
printReportsAsText();
acceptLink();
follow();
