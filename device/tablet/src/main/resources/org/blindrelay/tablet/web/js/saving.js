// Saves a file where the user chooses. Android's picker takes one at a time.

import { call, path } from './api.js';
import { sentence } from './dom.js';

let saving = Promise.resolve();

export function saveAs(name, blob) {
  const save = () => call('PUT', path('tablet', 'files', name.toWellFormed()), blob);
  saving = saving.then(save).catch((error) => alert(sentence(error.message)));
  return saving;
}
