// What Android does for the pages. TabletRoutes.java is the other half.

import { call, path } from './api.js';
import { button, h, iconButton, reportSheet, sentence } from './dom.js';
import { saveAs } from './saving.js';

export { cameraButton, resumeCamera } from './camera.js';
export { saveAs };

const tell = (error) => alert(sentence(error.message));

export function offerIssued(name, blob) {
  reportSheet(
    'The issued report',
    h('p', {}, 'Give the customer the file, since only that can be verified.'),
    h(
      'div.actions',
      {},
      button('primary', 'Save the file', () => saveAs(name, blob)),
      button('plain', 'Print it', () => call('PUT', path('tablet', 'printout'), blob).catch(tell), 'printer'),
    ),
  );
}

export const printPage = () => call('POST', path('tablet', 'print')).catch(tell);

export const settingsButton = () =>
  iconButton('This tablet', 'tablet', () => call('POST', path('tablet', 'settings')).catch(tell));

export const HOW_TO_START = 'If this lasts, close the app and open it again.';
