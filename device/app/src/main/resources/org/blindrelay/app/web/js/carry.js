// Starts a report from the open one, with what its form carries over.

import { call, path } from './api.js';
import { button, count, fill, h, sentence, sheet } from './dom.js';
import { formOf, latestForms } from './forms.js';
import { blankReport, isBlank, labelOf } from './layout.js';
import { newName } from './search.js';

const carrying = new WeakMap();

function carries(field) {
  if (!carrying.has(field)) carrying.set(field, field.marks?.carry === 'yes' || field.fields.some(carries));
  return carrying.get(field);
}

/** The device lays a form's defaults under what it carries. Sent from here, they would go on top. */
function withoutDefaults(field) {
  return { ...field, initial: null, fields: field.fields.map(withoutDefaults) };
}

/** A blank report, which has no date or inspector of its own where the `last` one's carries. */
function beside(last, form, inspector) {
  const report = blankReport(withoutDefaults(form), inspector);
  for (const { key, marks } of form.fields) {
    if (marks?.carry === 'yes' && !isBlank(report[key]) && !isBlank(last[key])) delete report[key];
  }
  return report;
}

/** The `button` that does so, and the line that names a report's `source`. */
export function carryOver(editor, { canWrite, deviceName, onOpen }) {
  const nextForm = () => latestForms(editor.space).find(({ name }) => name === formOf(editor.value).name);

  async function start() {
    const body = h('div', { role: 'status' }, h('p.muted', {}, 'Copying what carries over…'));
    const dialog = sheet('New from this report', body);
    const name = newName();
    try {
      const request = { from: editor.name, value: beside(editor.value, nextForm(), deviceName()), fetch: true };
      const done = await call('POST', path('spaces', editor.space, 'documents', name, 'start'), request);
      const leftOut = done.left_out.map((pointer) => h('p', {}, labelOf(pointer, editor.value)));
      if (!dialog.open) return;
      if (leftOut.length + done.warnings.length === 0) dialog.close();
      fill(
        body,
        done.warnings.map((warning) => h('p.note', {}, `The earlier report: ${sentence(warning)}`)),
        leftOut.length > 0 && h('div.note', {}, h('strong', {}, `The new form has no place of the same meaning and secrecy for ${count(leftOut.length, 'value')}:`), leftOut),
      );
      onOpen(name);
    } catch (error) {
      fill(body, h('p.problem', { role: 'alert' }, sentence(error.message)));
    }
  }

  const starter = button('plain', 'New from this report', start, 'plus');
  const source = button('link', 'Started from an earlier report', () => onOpen(editor.value.$source));
  const update = (isShown) => {
    const form = isShown && canWrite() && nextForm();
    starter.hidden = !form || !carries(form);
    source.hidden = !isShown || typeof editor.value.$source !== 'string';
  };
  return { button: starter, source, update };
}
