// Saves a file where the user chooses. Android's picker takes one at a time.

import { call, path } from './api.js';
import { sentence } from './dom.js';

let saving = Promise.resolve();

/** Resolves to whether the file was written. */
export function saveAs(name, blob) {
  const save = () => call('PUT', path('tablet', 'files', name.toWellFormed()), blob);
  saving = saving.then(save).then(
    ({ saved }) => saved,
    (error) => void alert(sentence(error.message)),
  );
  return saving;
}
