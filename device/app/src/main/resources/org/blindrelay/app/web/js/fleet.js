// An administrator's list of devices, with what each last said of itself.

import { call } from './api.js';
import { button, count, fill, h, iconButton, moment, sentence, sheet } from './dom.js';

const MAX_SHOWN = 100;
const DAY_MS = 86_400_000;

const having = (trait) => (device) => device.traits.includes(trait);
const silentFor =
  (days) =>
  ({ revoked, status }) =>
    !revoked && (!status || Date.now() - new Date(status.as_of) > days * DAY_MS);

const FILTERS = new Map([
  ['All devices', () => true],
  ['Unknown', having('unknown')],
  ['Silent for a day', silentFor(1)],
  ['Silent for a week', silentFor(7)],
  ['Silent for 30 days', silentFor(30)],
  ['Old version', having('old_version')],
  ['Unsent work', having('unsent_work')],
  ['Has not heard of a revocation', having('lacks_revocation')],
  ['Has not heard of an erasure', having('lacks_erasure')],
]);

export function fleetButton() {
  const element = iconButton('Devices', 'fleet', openFleet);
  element.hidden = true;
  return element;
}

function openFleet() {
  const options = [...FILTERS.keys()].map((label) => h('option', {}, label));
  const filter = h('select', { 'aria-label': 'Show', onchange: draw }, options);
  const search = h('input', { type: 'search', 'aria-label': 'Find', placeholder: 'Device or person', oninput: draw });
  const again = button('plain', 'Ask again', load);
  const rows = h('div.fleet');
  sheet('Devices', h('div.actions.fleet-filters', {}, filter, search, again), rows);
  let fleet = null;

  async function load() {
    again.disabled = true;
    fleet = null;
    fill(rows, h('p.muted', {}, 'Asking the servers…'));
    try {
      fleet = await call('GET', '/v1/devices');
      draw();
    } catch (error) {
      fill(rows, h('p.problem', { role: 'alert' }, sentence(error.message)));
    }
    again.disabled = false;
  }

  function draw() {
    if (!fleet) return;
    const sought = search.value.toLowerCase();
    const found = fleet.devices
      .filter(FILTERS.get(filter.value))
      .filter(({ name, person }) => `${name} ${person ?? ''}`.toLowerCase().includes(sought));
    const unknown = found.filter(having('unknown')).length;
    // Those that are only not ruled out come last.
    found.sort((one, other) => !one.status - !other.status);
    fill(
      rows,
      fleet.gaps.map((gap) => h('p.note', {}, gap)),
      h('p', { role: 'status' }, `${count(found.length, 'device')}, ${unknown.toLocaleString()} unknown.`),
      found.slice(0, MAX_SHOWN).map(row),
      found.length > MAX_SHOWN && h('p.muted', {}, `Only the first ${MAX_SHOWN} are shown. Search for others.`),
    );
  }

  load();
}

function row({ name, person, administrator, revoked, shut_out: shutOut, status }) {
  const standing = shutOut ? 'shut out' : administrator && 'administrator';
  const about = [person, revoked ? 'revoked' : standing].filter(Boolean);
  const said = status
    ? `${status.synced ? 'Synced' : 'Sync unfinished'} as of ${moment(status.as_of)}, on ${status.version}.`
    : 'Unknown: no status was found. It may not have joined, or may never have reached the cluster.';
  return h(
    'div.fleet-device',
    {},
    h('p', {}, h('strong', {}, name), ` ${about.join(', ')}`),
    h('p.muted', {}, said),
    status && !revoked && troubles(status).map((trouble) => h('p.problem', {}, trouble)),
  );
}

function troubles(status) {
  const { unsent_changes: changes, unsent_items: items, erasures_lacked_in: spaces } = status;
  const unheard = (heard, what) =>
    heard !== 'all' && `${heard === 'not_all' ? 'Had not' : 'May not have'} heard of ${what}.`;
  return [
    changes + items > 0 && `Unsent then: ${count(changes, 'change')}, ${count(items, 'item')}.`,
    unheard(status.revocations, 'a revocation'),
    unheard(status.erasures, `an erasure${spaces.length > 0 ? ` in ${spaces.join(', ')}` : ''}`),
    status.from_copy && 'It runs from a copy of its folder. Another copy may say otherwise.',
  ].filter(Boolean);
}
