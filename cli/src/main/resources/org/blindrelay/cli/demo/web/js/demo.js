// Two tablets side by side, and the host's view. The frames hold the real app.

import { call, path } from './api.js';
import { h, sentence } from './dom.js';
import { hostView } from './host.js';
import { acceptLink } from './session.js';

const POLL_MS = 700;

const problem = document.getElementById('problem');
const host = hostView(complain);
const switches = new Map();
let flips = 0;

function complain(error) {
  const locked = 'Open the link or the file that “blindrelay demo --app” printed.';
  const messages = { unauthorized: locked, unreachable: 'The demo has been stopped.' };
  problem.textContent = messages[error.code] ?? sentence(error.message);
  problem.hidden = false;
}

function tablet({ name, link }) {
  const onchange = () => {
    flips++;
    call('PUT', path('tablets', name, 'online'), { online: !offline.checked }).then(
      () => flips++,
      complain,
    );
  };
  const offline = h('input', {
    type: 'checkbox',
    role: 'switch',
    'aria-label': `${name} offline`,
    onchange,
  });
  switches.set(name, offline);
  const header = h(
    'header',
    {},
    h('h2', {}, name),
    h('label.switch', {}, h('span', {}, 'Offline'), offline),
  );
  return h('section.tablet', {}, header, h('iframe', { src: link, title: name }));
}

async function poll() {
  const before = flips;
  const tablets = await call('GET', '/v1/tablets');
  if (switches.size === 0) {
    document.querySelector('#office').href = (await call('GET', '/v1/office')).link;
    document.querySelector('main').append(...tablets.map(tablet), host.element);
  }
  if (flips === before)
    tablets.forEach(({ name, online }) => (switches.get(name).checked = !online));
  host.update(await call('GET', '/v1/host'));
  problem.hidden = true;
}

addEventListener('hashchange', acceptLink);
acceptLink();
for (;;) {
  await poll().catch(complain);
  await new Promise((resume) => setTimeout(resume, POLL_MS));
}
