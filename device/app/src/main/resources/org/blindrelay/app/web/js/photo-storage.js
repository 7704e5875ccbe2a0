// The sheet that says which photos this device downloads and keeps.

import { call } from './api.js';
import { button, h, sentence, sheet } from './dom.js';

const OF_SPACE = { auto: 'The newest that fit', pinned: 'All, always', on_demand: 'Only previews' };
const OF_REPORT = { ...OF_SPACE, auto: 'As for its space' };

const WITHOUT_SYNC =
  'If the servers have lost photos since the last sync, these may be the last copies. Delete them without a sync?';

const gigabytes = (bytes) => Math.ceil(bytes / 1e7) / 100;

export async function openPhotoStorage(editor) {
  const problem = h('p.problem', { role: 'alert' });
  const settings = h('div.form');
  sheet('Photos on this device', settings, problem);
  const fail = (error) => (problem.textContent = sentence(error.message));
  const put = (target, body) => call('PUT', target, body).then(() => problem.replaceChildren(), fail);

  const policy = async (label, target, choices) => {
    const options = Object.entries(choices).map(([value, words]) => h('option', { value }, words));
    const menu = h('select', { onchange: () => put(target, { policy: menu.value }) }, ...options);
    menu.value = (await call('GET', target)).policy;
    return h('label.field', {}, h('span', {}, label), menu);
  };
  const budget = async () => {
    const { attachments } = await call('GET', '/v1/status');
    const set = (offline) =>
      input.reportValidity() &&
      put('/v1/attachment-budget', { megabytes: Math.round(input.valueAsNumber * 1000), offline });
    const onchange = () => set(false);
    const input = h('input', { type: 'number', min: 0, step: 'any', required: true, onchange });
    input.value = gigabytes(attachments.budget_bytes);
    const label = `Room for all photos, in GB (${gigabytes(attachments.stored_bytes)} in use)`;
    const now = button('plain', 'Make room without a sync', () => confirm(WITHOUT_SYNC) && set(true));
    return [h('label.field', {}, h('span', {}, label), input), now];
  };
  try {
    const ofSpace = `/v1/spaces/${encodeURIComponent(editor.space)}/attachment-policy`;
    settings.append(
      await policy('Of this report', editor.path('attachment-policy'), OF_REPORT),
      await policy(`Of ${editor.space}`, ofSpace, OF_SPACE),
      ...(await budget()),
      h('p.muted', {}, 'A sync deletes the others, and they come when you ask. Photos that are not saved always stay.'),
    );
  } catch (error) {
    fail(error);
  }
}
