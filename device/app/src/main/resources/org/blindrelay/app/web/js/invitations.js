// An administrator's invitations: who has joined, and new links and QR codes.

import { call, path } from './api.js';
import { button, count, fill, h, iconButton, moment, redraw, sentence, sheet } from './dom.js';
import { saveAs } from './host.js';

const LOOK_MS = 2000;
const MAX_SHOWN = 100;
const STATES = {
  open: 'Not used yet',
  claimed: 'Joining',
  contested: 'Tried by two devices at once',
  used: 'Joined',
  expired: 'Expired',
  withdrawn: 'Withdrawn',
  maker_revoked: 'Its maker was revoked',
};
const UNSAVED = 'This is not saved yet. Other administrators know of it only once this device has synced.';

export function invitationsButton() {
  const element = iconButton('Invitations', 'tablet', openInvitations);
  element.hidden = true;
  return element;
}

function openInvitations() {
  const search = h('input', { type: 'search', 'aria-label': 'Find', placeholder: 'Device or person', oninput: draw });
  const [summary, rows] = [h('div'), h('div')];
  const problem = h('p.problem', { role: 'alert' });
  const dialog = sheet('Invitations', summary, problem, search, rows);
  let known = { invitations: [], uninvited: [] };
  let isBusy = false;

  const fail = (error) => (problem.textContent = sentence(error.message));
  const refresh = () => call('GET', '/v1/invitations').then((latest) => draw((known = latest)), fail);

  /** A second tap would withdraw the link that the first is about to show. */
  const act = (action) => async () => {
    if (isBusy) return;
    isBusy = true;
    problem.textContent = '';
    await action().then(({ saved }) => saved || (problem.textContent = UNSAVED), fail);
    await refresh();
    isBusy = false;
  };
  const invite = (devices) =>
    act(async () => {
      const made = await call('POST', '/v1/invitations', { devices });
      if (made.invitations.length > 0) showLinks(made.invitations);
      return made;
    });

  function row({ device, person, state, expires, further_uses: further }) {
    const isLive = state === 'open' || state === 'claimed';
    const standing = (STATES[state] ?? 'Not invited') + (state === 'open' ? `, until ${moment(expires)}` : '');
    return h(
      'div.invitation',
      {},
      h(
        'p',
        {},
        h('strong', {}, device),
        ` ${person ?? ''} `,
        h('span.muted', {}, standing),
        further > 0 && h('span.problem', {}, ` Also tried by ${count(further, 'other device')}.`),
      ),
      (isLive || !state) && button('plain', state ? 'Replace' : 'Invite', invite([device])),
      isLive && button('plain', 'Withdraw', act(() => call('POST', path('invitations', device, 'withdraw'), {}))),
    );
  }

  function draw() {
    const { invitations, uninvited } = known;
    const joined = invitations.filter(({ state }) => state === 'used').length;
    redraw(summary, [joined, uninvited.length], () => [
      h('p', {}, `${count(joined, 'device')} joined by invitation. Keep this app running, and it lets them in.`),
      uninvited.length > 0
        ? button('primary', `Invite ${count(uninvited.length, 'device')}`, invite())
        : h('p.muted', {}, 'To invite a device, list it on the roster with the request “invitation”.'),
    ]);
    const sought = search.value.toLowerCase();
    const found = [...uninvited.map((device) => ({ device })), ...invitations]
      .filter(({ device, person }) => `${device} ${person ?? ''}`.toLowerCase().includes(sought))
      .sort((one, other) => (other.further_uses > 0) - (one.further_uses > 0));
    const some = found.slice(0, MAX_SHOWN);
    redraw(rows, [some, found.length], () => [
      ...some.map(row),
      found.length > MAX_SHOWN && h('p.muted', {}, `And ${found.length - MAX_SHOWN} more. Search for them.`),
    ]);
  }

  (async () => {
    for (; dialog.open; await new Promise((resume) => setTimeout(resume, LOOK_MS))) await refresh();
  })();
}

/** A spreadsheet runs a cell that starts like a formula. */
function csvOf(made) {
  const cell = (text) => `"${text.replace(/^[=+@-]/, "'$&").replaceAll('"', '""')}"`;
  const rows = made.map(({ device, person, expires, link }) => [device, person, expires, link].map(cell));
  return new Blob([['device,person,expires,link', ...rows, ''].join('\r\n')], { type: 'text/csv' });
}

function showLinks(made) {
  const chosen = h('div');
  const options = made.map(({ device, person }) => h('option', {}, `${device} (${person})`));
  const choice = h('select.invited', { 'aria-label': 'Device', onchange: show }, options);
  sheet(
    'New invitations',
    h('p.note', {}, 'Whoever has a link can join with it, once. These cannot be shown again.'),
    h('div.actions', {}, button('plain', 'Save all links', () => saveAs('invitations.csv', csvOf(made)))),
    choice,
    chosen,
  );

  async function show() {
    const { link } = made[choice.selectedIndex];
    fill(chosen);
    const code = await call('POST', '/v1/qr-code', { text: link }).then(picture, (error) =>
      h('p.problem', {}, sentence(error.message)),
    );
    if (link === made[choice.selectedIndex].link)
      fill(chosen, code, h('textarea', { readonly: true, 'aria-label': 'Link' }, link));
  }
  show();
}

function picture({ size, path: modules }) {
  const svg = document.createElementNS('http://www.w3.org/2000/svg', 'svg');
  const attributes = { class: 'qr-code', viewBox: `0 0 ${size} ${size}`, role: 'img', 'aria-label': 'QR code' };
  Object.entries(attributes).forEach(([name, value]) => svg.setAttribute(name, value));
  svg.style.width = `${5 * size}px`;
  svg.appendChild(document.createElementNS(svg.namespaceURI, 'path')).setAttribute('d', modules);
  return svg;
}
