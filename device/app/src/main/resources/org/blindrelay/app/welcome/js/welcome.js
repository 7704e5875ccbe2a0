// Asks for the passphrase and the invitation, and goes on to the app once the device has joined.

import { call } from './api.js';
import { fill, h, sentence } from './dom.js';
import { acceptLink } from './session.js';

const LOOK_MS = 400;
const TITLES = { new: 'Join your firm', locked: 'Unlock this device', uninvited: 'Join your firm' };
const AFRESH = 'Start again as a new device. The present one, with any unsent work, is kept in a folder beside it.';

const page = h('main.welcome');
const message = h('p', { role: 'status' });
const problem = h('p.problem', { role: 'alert' });
let shown = null;

function describe({ organization, device, fingerprint }) {
  return `This joins ${organization} as ${device}. The organization’s fingerprint is ${fingerprint}.`;
}

function form(step) {
  const field = (label, control) => h('label', {}, h('span', {}, label), control);
  const secret = () => h('input', { type: 'password', required: true });
  const [passphrase, again] = [secret(), secret()];
  const offer = h('p.muted');
  const afresh = h('input', { type: 'checkbox' });
  const link = h('textarea', { required: step === 'new' || step === 'uninvited', oninput: read });

  async function read() {
    const asked = link.value;
    const text = await call('POST', '/v1/welcome/offer', { link: asked }).then(describe, (error) =>
      sentence(error.message),
    );
    if (asked === link.value) offer.textContent = asked && text;
  }

  async function onsubmit(event) {
    event.preventDefault();
    try {
      if (step === 'new' && passphrase.value !== again.value) throw new Error('the two passphrases differ');
      problem.textContent = '';
      const given = { passphrase: passphrase.value, link: link.value, afresh: afresh.checked };
      show(await call('POST', '/v1/welcome', given));
    } catch (error) {
      problem.textContent = sentence(error.message);
    }
  }

  const invitation = [field('Invitation link', link), offer, step !== 'new' && h('label.afresh', {}, afresh, AFRESH)];
  const isOptional = step === 'locked' || step === 'waiting';
  const submit = h('button.primary', {}, step === 'locked' ? 'Unlock' : 'Join');
  return h(
    'form',
    { onsubmit },
    !isOptional && invitation,
    step === 'locked' && field('Passphrase', passphrase),
    step === 'new' && [
      field('New passphrase', passphrase),
      field('The same again', again),
      h('p.muted', {}, 'Nobody can open this device without it, not even your administrator.'),
    ],
    isOptional &&
      h('details', {}, h('summary', {}, 'I have a new invitation'), invitation, step === 'waiting' && submit),
    step !== 'waiting' && submit,
  );
}

function show({ step, offer, message: text, app }) {
  if (app) return location.replace(app);
  message.textContent = text;
  if (step === shown) return;
  shown = step;
  const title = TITLES[step] ?? (offer ? `Joining ${offer.organization} as ${offer.device}` : 'Opening…');
  fill(page, h('h1', {}, title), message, (step !== 'waiting' || offer) && form(step), problem);
  page.querySelector(':is(input, textarea):required')?.focus();
}

async function follow() {
  for (;;) {
    try {
      const standing = await call('GET', '/v1/welcome');
      show(standing);
      if (standing.app) return;
    } catch {
      message.textContent = 'Start the app again. It opens a new page.';
    }
    await new Promise((resume) => setTimeout(resume, LOOK_MS));
  }
}

page.append(message);
document.body.append(page);
acceptLink();
follow();
