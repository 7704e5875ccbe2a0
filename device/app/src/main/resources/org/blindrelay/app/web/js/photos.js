// A report's attachments. They are only ever shown in an <img>, or saved as files.

import { call, download } from './api.js';
import { button, count, enabledButton, fill, h, icon, keyed, reportSheet, sentence } from './dom.js';
import { formOf } from './forms.js';
import { cameraButton, saveAs } from './host.js';
import { captionOf, hasInternalFields } from './layout.js';
import { openPhotoStorage } from './photo-storage.js';
import { photoProgress } from './status.js';

const MAX_FILE_BYTES = 1_000_000_000;
const OFFLINE = 'It is not on this device, which is set to work offline';
const NO_COPY = 'The servers sent no good copy of it. Sync a device that has it';
const PICTURE = /\.(jpe?g|png|webp|gif|avif|bmp)$/i;

/** The images beside items that hold an address. */
const previews = new Set();
let lastPicked = 0;

export function photosSection(editor) {
  const grid = h('div.photos');
  const problem = h('p.problem', { role: 'alert' });
  // A tile keeps its picture, so another file under the same name needs a new one.
  const show = keyed(grid, (key) => tile(editor, JSON.parse(key)[0]));
  const picker = photoPicker(editor, problem);
  const adder = button('add', 'Add photo', () => picker.click(), 'camera');
  const camera = cameraButton(editor, problem, uniqueName);
  const progress = h('p.muted', { role: 'status' });
  const sendFirst = () =>
    call('POST', editor.path('send-first')).then(
      () => (hurry.textContent = 'These photos go first'),
      (error) => (problem.textContent = sentence(error.message)),
    );
  const hurry = enabledButton('a.photo-tool', sendFirst, 'Send these photos first');
  const storage = enabledButton('a.photo-tool', () => openPhotoStorage(editor), 'Photo storage');
  const tools = h('div.actions.photo-tools', {}, hurry, storage);
  hurry.hidden = true;
  let tiles = [];
  let described;
  let asking = Promise.resolve();
  const describe = async () => {
    const now = JSON.stringify([editor.attachments, editor.status, photoProgress.key]);
    if (now === described || tiles.length === 0) return;
    const { attachments } = await call('GET', editor.path('attachments'));
    described = now;
    const byName = new Map(attachments.map((file) => [file.name, file]));
    tiles.forEach((each) => byName.has(each.name) && each.describe(byName.get(each.name)));
    hurry.hidden = !attachments.some((file) => file.status === 'on_device');
  };
  // On failure the tiles stay as they are until the next update.
  const describeSoon = () => (asking = asking.then(describe).catch(() => {}));
  photoProgress.addEventListener('change', describeSoon);
  const update = () => {
    tiles = show(editor.attachments.map((attachment) => JSON.stringify(attachment)));
    releasePreviews();
    tools.hidden = tiles.length === 0;
    unissued.hidden = !hasInternalFields(formOf(editor.value));
    describeSoon();
    const waiting = editor.outbox.writes.filter((write) => write.photo).length;
    progress.hidden = waiting === 0;
    progress.textContent = `Storing ${count(waiting, 'photo')}…`;
  };
  const heading = h('h2', {}, 'Photos');
  const unissued = h('small.guidance', { hidden: true }, 'The customer gets only the photos that are added to a field, and not to an internal one.');
  return {
    element: h('section.card', {}, heading, unissued, grid, problem, camera, adder, tools, progress, picker),
    update,
    loadAll: () => tiles.reduce((before, each) => before.then(each.load), Promise.resolve()),
    dispose: () => {
      photoProgress.removeEventListener('change', describeSoon);
      tiles = show([]);
      queueMicrotask(releasePreviews);
    },
  };
}

function whereIs({ status, downloaded }) {
  if (status === 'not_sent') return 'Its author has not sent it yet';
  if (status === 'unknown') return 'Not downloaded, and not known to be saved';
  if (status === 'on_device') return 'Not saved yet';
  return downloaded ? '' : 'Not downloaded';
}

/** A hidden input that attaches the files that are chosen, and first tells `onName` of each. */
export function photoPicker(editor, problem, onName) {
  const attach = (file) => editor.attach(uniqueName(file.name), file, onName);
  const onchange = ({ target: picker }) => {
    const files = [...picker.files];
    const large = files.find((file) => file.size > MAX_FILE_BYTES);
    problem.textContent = large ? `${large.name} is over 1 GB, so nothing was added.` : '';
    if (!large && editor.mayGoOn()) files.forEach(attach);
    picker.value = '';
  };
  return h('input', { type: 'file', accept: 'image/*', multiple: true, hidden: true, onchange });
}

/** Cameras reuse names, and a second attachment of one name would replace the first. */
export function uniqueName(fileName) {
  const name = fileName
    .replace(/\p{Cc}/gu, ' ')
    .slice(-100)
    .toWellFormed()
    .normalize();
  // Photos are listed by name, and several are picked in one millisecond.
  lastPicked = Math.max(Date.now(), lastPicked + 1);
  return `${lastPicked}-${crypto.randomUUID().slice(0, 4)} ${name}`;
}

/** An image of an attachment, which stays hidden until that is a picture on this device. */
export function preview(editor, name) {
  const image = h('img', { alt: '', hidden: true, 'data-picture': PICTURE.test(name), onload: () => (image.hidden = false) });
  const target = editor.path('attachments', name);
  const again = () => image.isConnected && load();
  async function load() {
    const { key } = photoProgress;
    const bytes = await download(`${target}/preview`).catch(() => download(target)).catch(() => null);
    if (bytes) showWhileInPage(image, bytes);
    else if (key !== photoProgress.key) again();
    else photoProgress.addEventListener('change', again, { once: true });
  }
  // The sections that are unfolded for paper are gone again by then.
  if (PICTURE.test(name)) setTimeout(again);
  return image;
}

/** The picture at a path of the API, which is read once it comes into view. */
export function pictureAt(target) {
  if (!PICTURE.test(target)) return null;
  const fail = () => fill(element, h('small', {}, 'It is not on this device, or cannot be shown.'));
  const image = h('img.full', { alt: '', hidden: true, onload: () => (image.hidden = false), onerror: fail });
  const element = h('div', {}, image);
  const watcher = new IntersectionObserver((entries) => {
    if (!entries.at(-1).isIntersecting) return;
    watcher.disconnect();
    download(target).then((bytes) => showWhileInPage(image, bytes), fail);
  });
  watcher.observe(element);
  return element;
}

/** The printed copy of an image needs its address, so that lasts as long as the image. */
function showWhileInPage(image, bytes) {
  if (!image.isConnected) return;
  image.src = URL.createObjectURL(bytes);
  previews.add(image);
}

export function releasePreviews() {
  for (const image of [...previews].filter((each) => !each.isConnected)) {
    URL.revokeObjectURL(image.src);
    previews.delete(image);
  }
}

async function fromCluster(target) {
  const { sync } = await call('GET', '/v1/status');
  if (sync.phase === 'offline') throw new Error(OFFLINE);
  await call('POST', `${target}/fetch`).catch((error) => {
    throw error.message.includes('no replica sent a good copy') ? new Error(NO_COPY) : error;
  });
  return download(target);
}

function tile(editor, name) {
  const caption = captionOf(name);
  const target = editor.path('attachments', name);
  const reveal = () => (image.hidden = false);
  const image = h('img', { alt: '', hidden: true, 'data-picture': PICTURE.test(name), onload: reveal });
  const note = h('small');
  const label = h('span', {}, caption);
  const element = enabledButton('div.photo', open, icon('camera'), image, label, note);
  let isOriginal = false;
  let isInView = false;
  let state;
  const showPicture = (bytes, whole) => {
    if (!bytes || !element.isConnected || isOriginal) return;
    URL.revokeObjectURL(image.src);
    image.src = URL.createObjectURL(bytes);
    isOriginal = whole;
  };
  const load = async () => {
    if (!PICTURE.test(name)) return;
    // On failure the tile stays plain. It tries again when it next comes into view.
    if (!isOriginal) showPicture(await download(target).catch(() => null), true);
    if (!image.src) showPicture(await download(`${target}/preview`).catch(() => null), false);
    await image.decode().then(reveal, () => {});
  };
  const describe = (file) => {
    note.textContent = whereIs(file);
    const now = `${file.downloaded} ${file.has_preview}`;
    if (isInView && now !== state) load();
    state = now;
  };
  const watcher = new IntersectionObserver((entries) => {
    isInView = entries.at(-1).isIntersecting;
    if (isInView) load();
  });
  watcher.observe(element);

  function open() {
    const problem = h('p.problem', { role: 'alert' });
    const fail = (error) => (problem.textContent = sentence(error.message));
    // Syncs may have left it on the cluster.
    const obtain = () => download(target).catch(() => fromCluster(target));
    const save = () => obtain().then((bytes) => saveAs(caption, bytes), fail);
    const show = () =>
      obtain().then((bytes) => {
        showPicture(bytes, true);
        dialog.close();
      }, fail);
    const remove = () => {
      if (editor.mayGoOn()) editor.detach(name);
      dialog.close();
    };
    const picture = h('div');
    const draw = () => fill(picture, !image.hidden && h('img.full', { src: image.src, alt: caption }));
    if (image.hidden) load().then(draw);
    else draw();
    const dialog = reportSheet(
      caption,
      picture,
      note.textContent && h('p.muted', {}, `${note.textContent}.`),
      problem,
      h(
        'div.actions',
        {},
        !isOriginal && PICTURE.test(name) && button('primary', 'Download', show),
        button('plain', 'Save a copy', save),
        !element.closest('fieldset:disabled') &&
          button('danger', 'Remove from report', remove, 'trash'),
      ),
    );
  }

  const dispose = () => {
    watcher.disconnect();
    URL.revokeObjectURL(image.src);
  };
  return { name, element, load, describe, dispose };
}
