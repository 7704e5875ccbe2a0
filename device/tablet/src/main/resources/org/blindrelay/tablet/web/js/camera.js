// Takes photos with the tablet's camera. The app keeps each until its report has it, so a page that
// Android ended behind the camera is followed by one that finishes the job. See CameraRoll.java.

import { call, download, path } from './api.js';
import { button, sentence } from './dom.js';
import { saveAs } from './saving.js';

const SHOTS = path('tablet', 'shots');
const RESUMED = 'Android closed the app while it took a photo. The photo is under Photos.';
const HOMELESS = 'A photo from the camera cannot go into its report. Choose where to save it.';
const GIVE_UP = 'The photo is in no report or file. Delete it? Otherwise it is offered at the next start.';

/** `nameFor` makes an attachment's name, and `mention` is told of it just before it is attached. */
export function cameraButton(editor, problem, nameFor, mention) {
  const take = async () => {
    // Only the row with the focus is followed as others come and go, and not every tap gives it.
    element.focus();
    problem.textContent = '';
    const note = { space: editor.space, name: editor.name, photo: nameFor('photo.jpg') };
    for (const shot of await call('POST', SHOTS, note)) await attach(editor, shot, mention);
  };
  const fail = (error) => (problem.textContent = sentence(error.message));
  const element = button('add', 'Take photo', () => take().catch(fail), 'camera');
  return element;
}

/** `goTo` opens a report, and returns its editor. */
export async function resumeCamera(goTo) {
  const fail = (error) => void alert(sentence(error.message));
  for (const shot of (await call('GET', SHOTS).catch(fail)) ?? []) {
    const editor = shot.note && goTo(shot.note);
    await (editor ? resume(editor, shot) : offerAsFile(shot)).catch(fail);
  }
}

async function resume(editor, shot) {
  // The earlier page may have left it in a draft, or stored it.
  await until(editor, () => (editor.loaded || editor.absence) && !isWaiting(editor, shot));
  const { changes } = await call('GET', editor.path('attachments', shot.note.photo, 'history'));
  if (changes.length === 0) await attach(editor, shot, () => editor.remark(RESUMED));
  else await release(shot);
}

/** A write leaves the outbox only when the device has it, or the user has given it up. */
async function attach(editor, shot, mention) {
  const photo = await photoOf(shot);
  if (!editor.mayGoOn()) return offerAsFile(shot);
  editor.attach(shot.note.photo, photo, mention);
  await until(editor, () => !isWaiting(editor, shot));
  return release(shot);
}

/** It is the only copy, so it stays until it is in a file or the user gives it up. */
async function offerAsFile(shot) {
  const photo = await photoOf(shot);
  alert(HOMELESS);
  if ((await saveAs('photo.jpg', photo)) || confirm(GIVE_UP)) await release(shot);
}

const photoOf = ({ id }) => download(`${SHOTS}/${id}`);
const release = ({ id }) => call('DELETE', `${SHOTS}/${id}`);

function isWaiting({ outbox }, { note }) {
  return outbox.writes.some(({ photo }) => photo?.name === note.photo);
}

async function until(editor, isSo) {
  while (!isSo()) await new Promise((resume) => editor.addEventListener('change', resume, { once: true }));
}
