// Carries the page's calls to the device in this process. Bridge.java is the other half.

const calls = new Map();
const page = crypto.randomUUID();
let count = 0;

globalThis.fromTablet = ([id, word, value]) => void calls.get(id)?.[word](value);

/** Resolves to a function that is called like `fetch`. */
export const connect = async () => request;

function request(target, { method, body, signal }) {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const id = `${page}-${count++}`;
    const post = (word, value = '') => tablet.post(id, word, value);
    const content = new Blob([body ?? '']);
    let sent = 0;
    let answer;
    const abort = () => calls.delete(id) && post('abort');
    const fail = (error) => {
      if (!calls.has(id)) return;
      abort();
      reject(error);
      answer.error(error);
    };
    const stream = new ReadableStream({
      start: (controller) => void (answer = controller),
      pull: () => post('pull'),
      cancel: abort,
    });
    calls.set(id, {
      want: (size) => toBase64(content.slice(sent, (sent += Number(size)))).then((text) => post('data', text), fail),
      head: (status) => resolve(new Response(stream, { status: Number(status) })),
      data: (text) => answer.enqueue(fromBase64(text)),
      end: () => calls.delete(id) && answer.close(),
      error: (message) => fail(new TypeError(message)),
    });
    post('open', `${method} ${content.size} ${target}`);
    signal?.addEventListener('abort', () => fail(signal.reason));
  });
}

function toBase64(blob) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(reader.result.slice(reader.result.lastIndexOf(',') + 1));
    reader.onerror = () => reject(reader.error);
    reader.readAsDataURL(blob);
  });
}

function fromBase64(text) {
  const binary = atob(text);
  const bytes = new Uint8Array(binary.length);
  for (let at = 0; at < bytes.length; at++) bytes[at] = binary.charCodeAt(at);
  return bytes;
}
