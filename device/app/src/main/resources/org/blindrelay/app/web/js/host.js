// What a browser does for the pages. The tablet's app has its own version of this file.

import { h } from './dom.js';

export function saveAs(name, blob) {
  const href = URL.createObjectURL(blob);
  h('a', { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** The user opens the file to print it. */
export const offerIssued = saveAs;

export const printPage = () => print();

/** A browser's file chooser offers the camera itself. */
export const cameraButton = () => null;

export const resumeCamera = () => {};

export const settingsButton = () => null;

export const HOW_TO_START = 'Start “blindrelay app” again. This page then carries on by itself.';
