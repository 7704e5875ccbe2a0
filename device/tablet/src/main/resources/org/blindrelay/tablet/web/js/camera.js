// Takes photos with the tablet's camera. The app keeps each until its report has it, so a page that
// Android ended behind the camera is followed by one that finishes the job. See CameraRoll.java.

import { call, download, path } from './api.js';
import { button, sentence } from './dom.js';
import { saveAs } from './saving.js';

const SHOTS = path('tablet', 'shots');
const RESUMED = 'Android closed the app while it took a photo. The photo is under Photos.';

/** `nameFor` makes an attachment's name, and `mention` is told of it just before it is attached. */
export function cameraButton(editor, problem, nameFor, mention) {
  const take = async () => {
    // Only the row with the focus is followed as others come and go, and not every tap gives it.
    element.focus();
    problem.textContent = '';
    const note = { space: editor.space, name: editor.name, photo: nameFor('photo.jpg') };
    for (const shot of await call('POST', SHOTS, note)) {
      await attach(editor, shot, mention);
      await release(editor, shot);
    }
  };
  const fail = (error) => (problem.textContent = sentence(error.message));
  const element = button('add', 'Take photo', () => take().catch(fail), 'camera');
  return element;
}

/** `goTo` opens a report, and returns its editor. A photo whose space has gone stays in the app. */
export async function resumeCamera(goTo) {
  const fail = (error) => void alert(sentence(error.message));
  for (const shot of (await call('GET', SHOTS).catch(fail)) ?? []) {
    const editor = goTo(shot.note);
    if (editor) await resume(editor, shot).catch(fail);
  }
}

async function resume(editor, shot) {
  // The earlier page may have left it in a draft, or stored it.
  await until(editor, () => (editor.loaded || editor.absence) && !isWaiting(editor, shot));
  const { changes } = await call('GET', editor.path('attachments', shot.note.photo, 'history'));
  if (changes.length === 0) await attach(editor, shot, () => editor.remark(RESUMED));
  await release(editor, shot);
}

/** It is the only copy, so one that may not go into a signed report is offered as a file. */
async function attach(editor, { id, note }, mention) {
  const photo = await download(`${SHOTS}/${id}`);
  if (editor.mayGoOn()) editor.attach(note.photo, photo, mention);
  else await saveAs('photo.jpg', photo);
}

/** A write leaves the outbox only when the device has it, or the user has given it up. */
async function release(editor, shot) {
  await until(editor, () => !isWaiting(editor, shot));
  await call('DELETE', `${SHOTS}/${shot.id}`);
}

function isWaiting({ outbox }, { note }) {
  return outbox.writes.some(({ photo }) => photo?.name === note.photo);
}

async function until(editor, isSo) {
  while (!isSo()) await new Promise((resume) => editor.addEventListener('change', resume, { once: true }));
}
