// How each kind of write goes to the device. A write is plain data, so that a draft can keep it.
//
// All have a `step`, which collects the changes that Undo takes back, and one of:
//   edit     a body for /edits, of the version `base.seen`, which then moves on to its change
//            unless it `isAside`;
//   photo    { name, size, file }, with the `id` of its copy in place of `file` after a reload;
//   command  { method, target, body }, with `isChoice` if the user should choose afresh when it is
//            refused; or one that is `pinned`. Older drafts have `ifDone`, a repeat's error;
//   undo     true, to take back the step's changes in the version `seen`, drafted as if `pinned`.
// A write is `doubtful` if it may have been made already. The device knows it by its `id`.

import { call } from './api.js';
import { sentence } from './dom.js';
import { contentOf } from './drafts.js';
import { captionOf } from './layout.js';
import { mayBeMade } from './outbox.js';
import { thumbnailOf } from './thumbnail.js';

const RESTORE_MARK = /^f{24}/;
const GO_BACK_ANYWAY =
  'That version had a conflict, so its text may be a mix that nobody wrote. ' +
  'Going back writes it as your own, with nothing left to decide. Go back anyway?';

/** A UUID of version 7, whose time becomes the change's. */
export function writeId() {
  const millis = Date.now().toString(16).padStart(12, '0');
  return `${millis.slice(0, 8)}-${millis.slice(8)}-7${crypto.randomUUID().slice(15)}`;
}

/**
 * A command that is an edit of whatever version is there when its turn comes, as `headsAt` tells.
 * That version goes into the draft first, so a repeat cannot override what was done since.
 */
export function pinned(body, headsAt) {
  return { method: 'POST', target: ['edits'], body, headsAt };
}

/** Throws if the write must wait. If it is given up, this resolves to why. */
export async function send(editor, write) {
  if (write.edit?.back_to) return sendGoingBack(editor, write);
  if (write.edit) return sendEdit(editor, write);
  if (write.photo) return sendPhoto(editor, write);
  if (write.command) return sendCommand(editor, write.command, write);
  return write.step.changes.length > 0 ? sendUndo(editor, write) : undefined;
}

async function sendUndo(editor, write) {
  const { step, id } = write;
  if (id && !write.seen) {
    write.seen = (await call('GET', editor.path('state'))).heads;
    await editor.redraft();
  }
  const body = { changes: step.changes, id, seen: write.seen };
  const undo = { method: 'POST', target: ['undo'], body };
  if (!id) undo.ifDone = 'refused';
  try {
    return await sendCommand(editor, undo, write);
  } catch (error) {
    if (error.code !== 'undo_refused') throw error;
    editor.steps.drop(step);
    return sentence(error.message);
  }
}

async function sendGoingBack(editor, write) {
  try {
    await sendEdit(editor, write);
  } catch (error) {
    if (error.code !== 'unconfirmed') throw error;
    if (!confirm(GO_BACK_ANYWAY)) return editor.steps.drop(write.step);
    write.edit = { ...write.edit, confirmed: true };
    await editor.redraft();
    await sendEdit(editor, write);
  }
}

/**
 * A restored device takes a new report only with its mark. That is read once, and drafted before the
 * first try, so that a repeat after a later restore does not pass for new work.
 */
async function readEmptyVersion(editor, base) {
  const { heads } = await call('GET', editor.path('state'));
  base.seen = heads.filter((id) => RESTORE_MARK.test(id));
  delete base.isUnread;
  await editor.redraft();
}

async function sendEdit(editor, { edit, base, step, id, doubtful, isAside }) {
  if (base.isUnread) await readEmptyVersion(editor, base);
  const body = { ...edit, seen: base.seen, id, repeat: doubtful };
  const { change } = await call('POST', editor.path('edits'), body);
  if (!isAside) base.seen = [change];
  step.changes.push(change);
}

async function sendPhoto(editor, { photo, step, doubtful }) {
  if (doubtful) {
    // Its name is its own. The history has it even if a shipmate has removed it since.
    const { changes } = await call('GET', editor.path('attachments', photo.name, 'history'));
    step.changes = [...new Set([...step.changes, ...changes])];
    if (changes.length > 0) return undefined;
  }
  // A file that can no longer be read fails just as an app that is down does.
  const content = (!doubtful && photo.file) || (await contentOf(photo));
  if (!content && photo.file) return aboutLostPhoto(photo);
  if (!content) {
    return `The browser closed before the photo ${captionOf(photo.name)} was stored. Add it again.`;
  }
  const preview = await thumbnailOf(new Blob([content]));
  const query = preview.size > 0 ? `?preview_bytes=${preview.size}` : '';
  const target = editor.path('attachments', photo.name) + query;
  const { change } = await call('PUT', target, query ? new Blob([preview, content]) : content);
  step.changes.push(change);
  return undefined;
}

export function aboutLostPhoto({ name }) {
  const caption = captionOf(name);
  return `Neither the file of ${caption} nor a copy in this browser can be read. Add it again.`;
}

async function sendCommand(editor, command, write) {
  const { method, target, ifDone, isChoice } = command;
  try {
    if (command.headsAt && !command.body.seen) {
      const { heads } = await call('GET', editor.path(...command.headsAt));
      command.body = { id: writeId(), ...command.body, seen: heads };
      await editor.redraft();
    }
    const { change } = await call(method, editor.path(...target), command.body);
    // An undo's change takes the place of those that it took back.
    write.step.changes = [...(write.undo ? [] : write.step.changes), ...(change ? [change] : [])];
  } catch (error) {
    const isDone = write.doubtful && ifDone && error.code === ifDone;
    if (!isDone && (!isChoice || mayBeMade(error))) throw error;
    write.step.changes = [];
    if (!isDone) return `Your choice was not made: ${error.message}`;
  }
  return undefined;
}
