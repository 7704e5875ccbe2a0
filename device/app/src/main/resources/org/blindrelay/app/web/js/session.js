// This page's standing with the server: its token, and how it gets a new one after a restart.
//
// The token arrives in the link and is kept for reloads; it dies with the server's run. The key,
// which outlasts runs, is kept in memory only. Once the server has been out of reach, another
// program may hold its port, so nothing more is sent until it proves that it knows the key.

let token = null;
let key = null;
let trusted = true;
let handshake = null;

/** A failed call. Its code is the API's, or "unreachable". */
export class ApiError extends Error {
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/** Takes the token from the link, if it has one, and out of the address bar. */
export function acceptLink() {
  const given = location.hash.match(/^#token=([0-9a-f]{64})$/);
  if (given) {
    history.replaceState(null, '', '/');
    key = null;
    trusted = true;
  }
  setToken(given?.[1] ?? token ?? sessionStorage.getItem('token') ?? '');
}

export function lostTouch() {
  trusted = false;
  return new ApiError('unreachable', 'The blindrelay app is not running on this device.');
}

export async function authorization() {
  if (!key || !trusted) {
    handshake ??= (key ? rejoin() : fetchKey()).finally(() => (handshake = null));
    await handshake;
  }
  return `Bearer ${token}`;
}

function setToken(value) {
  token = value;
  sessionStorage.setItem('token', value);
}

async function fetchKey() {
  const answer = await ask('/v1/key', { Authorization: `Bearer ${token}` });
  if (!answer.key) throw new ApiError('unauthorized', 'This page is not signed in.');
  key = answer.key;
  trusted = true;
}

async function rejoin() {
  const nonce = crypto.randomUUID();
  const { run, proof } = await ask(`/v1/hello?nonce=${nonce}`, {});
  if (proof !== (await sign(run, `proof ${nonce}`))) throw lostTouch();
  setToken(await sign(run, 'token'));
  trusted = true;
}

async function ask(path, headers) {
  try {
    return await (await fetch(path, { headers })).json();
  } catch {
    throw lostTouch();
  }
}

async function sign(run, purpose) {
  const bytes = (text) => new TextEncoder().encode(text);
  const algorithm = { name: 'HMAC', hash: 'SHA-256' };
  const secret = await crypto.subtle.importKey('raw', bytes(key), algorithm, false, ['sign']);
  const message = bytes(`${location.port || 80} ${run} ${purpose}`);
  const mac = new Uint8Array(await crypto.subtle.sign('HMAC', secret, message));
  return Array.from(mac, (byte) => byte.toString(16).padStart(2, '0')).join('');
}
