// What the host sees: the changes in one server's store, and a search of all three servers' files.

import { call } from './api.js';
import { button, count, fill, h, icon, keyed } from './dom.js';

export function hostView(complain) {
  const summary = h('p.summary');
  const list = h('ol');
  const show = keyed(list, () => ({ element: h('li') }));
  const result = h('p.result', { role: 'status' }, 'Try a word from any report.');
  const word = h('input', {
    value: 'Pitting',
    'aria-label': 'Text to find on the servers',
    onkeydown: (event) => event.key === 'Enter' && search(),
  });

  function search() {
    const text = word.value;
    const report = (found) =>
      fill(
        result,
        h(
          'strong',
          {},
          `“${text}” is in ${found.matches} of the three servers’ ${count(found.files, 'file')}. `,
        ),
        `The latest change’s bytes are in ${found.ciphertext_matches}.`,
        found.matches > 0 &&
          ' Short words turn up by chance, and in the servers’ own settings and logs.',
      );
    call('POST', '/v1/host/search', { text }).then(report, complain);
  }

  function update({ node, space, total, changes }) {
    summary.textContent = `${count(total, 'change')} in space ${space}, read from ${node}’s disk.`;
    show(changes.map((change) => change.number)).forEach(({ element }, index) => {
      const { number, document, author, bytes, ciphertext } = changes[index];
      const label = `#${number} · ${bytes} B · doc ${document} · by ${author}`;
      if (!element.firstChild) fill(element, h('span', {}, label), h('code', {}, ciphertext));
    });
  }

  const finder = h('div.find', {}, word, button('primary', 'Search disks', search));
  const header = h('header', {}, h('h2', {}, icon('lock'), 'What the host sees'));
  return {
    element: h('section.host', {}, header, h('div.disk', {}, finder, result, summary, list)),
    update,
  };
}
