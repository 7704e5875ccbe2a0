// Says how much of a long history is still to come, for as long as any is.

import { call } from './api.js';
import { button, count, h, redraw } from './dom.js';

const MAX_SHOWN = 3;

// The status tells how the sync goes.
const downloadAll = () => call('POST', '/v1/sync', { history: 'all', timeout_s: 3600 }).catch(() => {});

function row({ space, documents, percent }, metered) {
  const rest = metered ? 'wait for a shipmate, or a link that is not metered' : 'are still to come';
  return h(
    'div.indexing',
    {},
    h('progress', { max: 100, value: percent, 'aria-label': `History of ${space}` }),
    h('span', {}, `${space}: ${count(documents, 'report')} ready. Older ones ${rest}: ${percent}% here.`),
    metered && button('plain', 'Download now', downloadAll),
  );
}

export function joiningNotice() {
  const element = h('div.joining', { role: 'status' });
  const update = ({ sync, metered }) => {
    const shown = sync.histories.slice(0, MAX_SHOWN);
    redraw(element, [shown, metered], () => shown.map((each) => row(each, metered)));
  };
  return { element, update };
}
