// How a call reaches the device. The tablet's app has its own version of this file.

import { authorization } from './session.js';

/** Resolves, once the server is trusted, to a function that is called like `fetch`. */
export async function connect() {
  const headers = { Authorization: await authorization() };
  return (target, options) => fetch(target, { ...options, headers });
}
