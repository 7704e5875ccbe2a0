// Says how far the device has got with indexing, while the page waits for that.

import { call } from './api.js';
import { fill, h } from './dom.js';

const POLL_MS = 500;

export function indexingNotice(isWaiting) {
  const element = h('div.indexing', { role: 'status', hidden: true });
  const poll = async () => {
    const status = isWaiting() ? await call('GET', '/v1/status').catch(() => null) : null;
    const [first] = status?.indexing ?? [];
    element.hidden = !first;
    if (first) {
      const text = `Preparing the reports of ${first.space}: ${first.percent}%`;
      fill(element, h('progress', { max: 100, value: first.percent }), h('span', {}, text));
    }
    setTimeout(poll, POLL_MS);
  };
  setTimeout(poll, POLL_MS);
  return element;
}
