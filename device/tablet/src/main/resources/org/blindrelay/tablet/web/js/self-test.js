// Tries what the pages need of a WebView. PageChecks.java is the other half.

import { call, download } from './api.js';
import { askKeeper, unlockStorage } from './storage.js';
import { thumbnailOf } from './thumbnail.js';

const DRAFT = 'self-test/file';
const text = 'Frame 12 ⚓ '.repeat(100_000);

const CHECKS = {
  "The pages' language": () =>
    [Map.groupBy, JSON.rawJSON, ''.toWellFormed, navigator.locks].every(Boolean) && CSS.supports('selector(:has(a))'),

  'The bridge': async () => (await (await download('/v1/echo', new Blob([text]))).text()) === text,

  async 'Keeping drafts'() {
    await unlockStorage();
    await askKeeper('put', DRAFT, new Blob([text]));
    const kept = await askKeeper('get', DRAFT);
    await askKeeper('delete', DRAFT);
    return (await kept.text()) === text;
  },

  async "A photo's preview"() {
    const canvas = new OffscreenCanvas(4000, 3000);
    canvas.getContext('2d').fillRect(0, 0, 100, 100);
    return (await thumbnailOf(await canvas.convertToBlob({ type: 'image/jpeg' }))).size > 0;
  },
};

const names = Object.keys(CHECKS);
for (const name of names) {
  const problem = await Promise.resolve()
    .then(CHECKS[name])
    .then((works) => (works ? null : 'it does not work'), String);
  await call('POST', '/v1/findings', { name, problem, is_last: name === names.at(-1) });
}
