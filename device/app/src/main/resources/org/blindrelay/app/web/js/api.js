// Calls to the local JSON API. Every failure is an ApiError.

import { ApiError, lostTouch } from './session.js';
import { connect } from './transport.js';

const BUSY_MS = 500;
/** An event stream has a heartbeat every 5 s. */
export const SILENCE_MS = 12_000;

/** Joins names into a path under /v1. */
export function path(...names) {
  return `/v1/${names.map(encodeURIComponent).join('/')}`;
}

/** Sends JSON or a Blob, and returns the JSON answer. */
export async function call(method, target, body) {
  const response = await send(method, target, body);
  return parse(await whole(response.text()));
}

/** As {@link call}, for an answer that has a JSON value on each line. */
export async function lines(method, target, body) {
  const response = await send(method, target, body);
  return (await whole(response.text())).split('\n').filter(Boolean).map(parse);
}

export function parse(json) {
  return JSON.parse(json, keepDigits);
}

/** Returns bytes with no type, so that a browser never runs them as a page. */
export async function download(target, body) {
  return whole((await send(body ? 'POST' : 'GET', target, body)).blob());
}

/**
 * Calls back with each event's name and data, and with whether the heartbeat has stopped. It ends
 * only by throwing.
 */
export async function listen(onEvent, onSilence, signal) {
  const response = await send('GET', '/v1/events', undefined, signal);
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let unread = ''; ;) {
    const timer = setTimeout(() => onSilence(true), SILENCE_MS);
    const { done, value } = await whole(reader.read()).finally(() => clearTimeout(timer));
    if (done) throw lostTouch();
    onSilence(false);
    const blocks = (unread + value).split('\n\n');
    unread = blocks.pop();
    for (const block of blocks) {
      const event = block.match(/^event: (\w+)\ndata: (.*)$/s);
      if (event) onEvent(event[1], JSON.parse(event[2]));
    }
  }
}

async function send(method, target, body, signal) {
  if (/\/\.\.?(\/|$)/.test(target)) {
    throw new ApiError('refused', 'A browser cannot address the name "." or "..".');
  }
  const request = await connect();
  const content = body === undefined || body instanceof Blob ? body : JSON.stringify(body);
  const response = await whole(request(target, { method, body: content, signal }));
  if (response.status === 401) throw lostTouch();
  if (!response.ok) {
    const { error, message } = await whole(response.json());
    if (error !== 'busy') throw new ApiError(error, message);
    await new Promise((resume) => setTimeout(resume, BUSY_MS));
    return send(method, target, body, signal);
  }
  return response;
}

function whole(promise) {
  return promise.catch(() => Promise.reject(lostTouch()));
}

/** Keeps a number that a double would round, so that it is shown and written back as it was. */
function keepDigits(key, value, context) {
  const rounded = typeof value === 'number' && context && String(value) !== context.source;
  return rounded ? JSON.rawJSON(context.source) : value;
}
