// The sheet on which a space's admin publishes forms, and chooses who may sign reports off.

import { call, path } from './api.js';
import { button, count, fill, h, link, sentence, sheet } from './dom.js';
import { latestForms, loadForms } from './forms.js';

const SYNC_SECONDS = 20;
const WITHDRAW_ANYWAY =
  'This device could not sync. Sign-offs by this approver that it has not received ' +
  'would stop counting. Withdraw the right anyway?';

export function openManagement(space, isAdministrator) {
  sheet(`Manage ${space}`, formsSection(space, isAdministrator), approversSection(space));
}

/** Returns a line for messages, and a function that shows there how some work went. */
function outcomeLine() {
  const line = h('div', { role: 'status' });
  const report = (work) =>
    work.then(
      (words) => fill(line, words && h('p', {}, words)),
      (error) => fill(line, h('p.problem', {}, sentence(error.message))),
    );
  return [line, report];
}

function formsSection(space, isAdministrator) {
  const everywhere = h('input', { type: 'checkbox' });
  const target = (...rest) => path(...(everywhere.checked ? ['all'] : ['spaces', space]), 'forms', ...rest);
  const outcomeOf = (title, verb, missed = []) =>
    missed.length > 0
      ? `“${title}” is ${verb}, but not in ${count(missed.length, 'space')}: ${sentence(missed[0])}`
      : `“${title}” is ${verb}. Other devices get it when they sync.`;
  const list = h('div.entries');
  const [outcome, report] = outcomeLine();
  async function show() {
    await loadForms(space);
    const entry = (form) =>
      h('p', {}, form.title, ' ', h('span.muted', {}, form.id), ' ', link('Retire', () => report(retire(form))));
    const forms = latestForms(space);
    fill(list, forms.map(entry), forms.length === 0 && h('p.muted', {}, 'None is published yet.'));
  }
  async function publish(file) {
    const { title, missed } = await call('POST', target(), file);
    await show();
    return outcomeOf(title, 'published', missed);
  }

  async function retire({ name, title }) {
    const where = everywhere.checked ? 'any space' : space;
    if (!confirm(`Offer “${title}” for no new report in ${where}? Its reports stay as they are.`)) return null;
    const { missed } = await call('DELETE', target(name));
    await show();
    return outcomeOf(title, 'retired', missed);
  }
  const onchange = () => {
    report(publish(picker.files[0]));
    picker.value = '';
  };
  const picker = h('input.schema', { type: 'file', accept: '.json', hidden: true, onchange });
  report(show());
  return h(
    'div',
    {},
    h('h3', {}, 'Forms'),
    h('p.muted', {}, 'A form is a JSON Schema file. Reports keep the version that they began with.'),
    list,
    isAdministrator && h('label.scope.everywhere', {}, everywhere, h('span', {}, 'In every space, new ones too')),
    h('div.actions', {}, button('plain', 'Publish a form', () => picker.click(), 'plus'), picker),
    outcome,
  );
}

function approversSection(space) {
  const list = h('fieldset.entries');
  const [outcome, report] = outcomeLine();
  async function show() {
    const { members } = await call('GET', path('spaces', space, 'members'));
    const { approvers } = await call('GET', path('spaces', space, 'approvers'));
    const entry = ({ name, person }) => {
      const checked = approvers.includes(name);
      const box = h('input', { type: 'checkbox', checked, onchange: () => report(set(name, !checked)) });
      return h('label.check', {}, box, h('span', {}, person ? `${person} (${name})` : name));
    };
    const writers = members.filter(({ name, role }) => role === 'writer' || approvers.includes(name));
    list.replaceChildren();
    writers.forEach((member) => list.append(entry(member)));
    if (writers.length === 0) fill(list, h('p.muted', {}, 'This space has no writers yet.'));
  }
  async function set(name, isApprover) {
    list.disabled = true;
    try {
      if (!isApprover && !(await isSynced()) && !confirm(WITHDRAW_ANYWAY)) return null;
      const target = path('spaces', space, 'approvers', name);
      await (isApprover ? call('PUT', target) : call('DELETE', `${target}?offline=true`));
      return `${name} ${isApprover ? 'may' : 'may no longer'} sign reports off.`;
    } finally {
      await show().finally(() => (list.disabled = false));
    }
  }
  function isSynced() {
    fill(outcome, h('p.muted', {}, 'Syncing first…'));
    return call('POST', '/v1/sync', { timeout_s: SYNC_SECONDS }).then(
      (result) => result.up_to_date,
      () => false,
    );
  }
  report(show());
  const about = 'Admins may always sign reports off. Tick the writers who may too.';
  return h('div', {}, h('h3', {}, 'Approvers'), h('p.muted', {}, about), list, outcome);
}
