// Questions to a worker or a frame, and their answers.

/** `post` sends the question with the ports that it is given. */
export async function ask(post) {
  const { port1, port2 } = new MessageChannel();
  post([port2]);
  const { data } = await new Promise((resolve) => (port1.onmessage = resolve));
  port1.close();
  if (data.error) throw new Error(data.error);
  return data.result;
}

export function reply(port, work) {
  return work.then(
    (result) => port.postMessage({ result }),
    (error) => port.postMessage({ error: String(error) }),
  );
}

/** Fails if the promise is not settled in time, since a worker or a frame may be gone. */
export function within(ms, promise) {
  const late = new Promise((_, fail) => setTimeout(() => fail(new Error('No answer came.')), ms));
  return Promise.race([promise, late]);
}
