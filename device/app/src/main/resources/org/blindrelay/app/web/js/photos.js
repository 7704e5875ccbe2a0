// A report's attachments. They are only ever shown in an <img>, or saved as files.

import { call, download } from './api.js';
import { button, count, h, icon, keyed, saveAs, sentence, sheet } from './dom.js';
import { captionOf } from './layout.js';

const MAX_FILE_BYTES = 1_000_000_000;
const PICTURE = /\.(jpe?g|png|webp|gif|avif|bmp)$/i;

export function photosSection(editor) {
  const grid = h('div.photos');
  const problem = h('p.problem', { role: 'alert' });
  // A tile keeps its picture, so another file under the same name needs a new one.
  const show = keyed(grid, (key) => tile(editor, JSON.parse(key)[0]));
  const picker = photoPicker(editor, problem);
  const adder = button('add', 'Add photo', () => picker.click(), 'camera');
  const progress = h('p.muted', { role: 'status' });
  let tiles = [];
  const update = () => {
    tiles = show(editor.attachments.map((attachment) => JSON.stringify(attachment)));
    const waiting = editor.outbox.writes.filter((write) => write.photo).length;
    progress.hidden = waiting === 0;
    progress.textContent = `Storing ${count(waiting, 'photo')}…`;
  };
  return {
    element: h('section.card', {}, h('h2', {}, 'Photos'), grid, problem, adder, progress, picker),
    update,
    loadAll: () => tiles.reduce((before, each) => before.then(each.load), Promise.resolve()),
    dispose: () => show([]),
  };
}

/** A hidden input that attaches the files that are chosen, and first tells `onName` of each. */
export function photoPicker(editor, problem, onName) {
  const attach = (file) => {
    const name = uniqueName(file);
    onName?.(name);
    editor.attach(name, file);
  };
  const onchange = ({ target: picker }) => {
    const files = [...picker.files];
    const large = files.find((file) => file.size > MAX_FILE_BYTES);
    problem.textContent = large ? `${large.name} is over 1 GB, so nothing was added.` : '';
    if (!large) files.forEach(attach);
    picker.value = '';
  };
  return h('input', { type: 'file', accept: 'image/*', multiple: true, hidden: true, onchange });
}

/** Cameras reuse names, and a second attachment of one name would replace the first. */
function uniqueName(file) {
  const name = file.name
    .replace(/\p{Cc}/gu, ' ')
    .slice(-100)
    .toWellFormed()
    .normalize();
  return `${Date.now()}-${crypto.randomUUID().slice(0, 4)} ${name}`;
}

/** An image of an attachment, which stays hidden unless that is a picture on this device. */
export function preview(editor, name) {
  const image = h('img', { alt: '', hidden: true });
  image.onload = image.onerror = (event) => {
    image.hidden = event.type === 'error';
    URL.revokeObjectURL(image.src);
  };
  const show = (bytes) => (image.src = URL.createObjectURL(bytes));
  if (PICTURE.test(name)) download(editor.path('attachments', name)).then(show, () => {});
  return image;
}

function tile(editor, name) {
  const caption = captionOf(name);
  const target = editor.path('attachments', name);
  const reveal = () => (image.hidden = false);
  const image = h('img', { alt: '', hidden: true, onload: reveal });
  const element = h(
    'button.photo',
    { type: 'button', onclick: open },
    icon('camera'),
    image,
    h('span', {}, caption),
  );
  const load = async () => {
    if (!PICTURE.test(name)) return;
    // On failure the tile stays plain. It tries again when it next comes into view.
    const bytes = !image.src && (await download(target).catch(() => null));
    if (bytes && element.isConnected && !image.src) image.src = URL.createObjectURL(bytes);
    await image.decode().then(reveal, () => {});
  };
  const watcher = new IntersectionObserver((entries) => entries.at(-1).isIntersecting && load());
  watcher.observe(element);

  function open() {
    const problem = h('p.problem', { role: 'alert' });
    const fail = (error) => (problem.textContent = sentence(error.message));
    // A metered link may have left it on the cluster.
    const obtain = () =>
      download(target).catch(() => call('POST', `${target}/fetch`).then(() => download(target)));
    const save = () => obtain().then((bytes) => saveAs(caption, bytes), fail);
    const show = () =>
      obtain().then((bytes) => {
        image.src = URL.createObjectURL(bytes);
        dialog.close();
      }, fail);
    const remove = () => {
      editor.detach(name);
      dialog.close();
    };
    const dialog = sheet(
      caption,
      !image.hidden && h('img.full', { src: image.src, alt: caption }),
      problem,
      h(
        'div.actions',
        {},
        !image.src && PICTURE.test(name) && button('primary', 'Download', show),
        button('plain', 'Save a copy', save),
        button('danger', 'Remove from report', remove, 'trash'),
      ),
    );
  }

  const dispose = () => {
    watcher.disconnect();
    URL.revokeObjectURL(image.src);
  };
  return { element, load, dispose };
}
