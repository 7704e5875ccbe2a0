// A table's rows, from and to a spreadsheet. The device reads the file, first only for a preview.
import { call, download } from './api.js';
import { button, count, fill, h, link, saveAs, sentence, sheet } from './dom.js';
import { wordsOf } from './layout.js';
import { keys } from './patch.js';

export function csvButtons(editor, list, pointer) {
  const target = (more) => `${editor.path('csv')}?${new URLSearchParams({ table: pointer, ...more })}`;
  const onchange = () => {
    showImport(editor, list, picker.files[0], target);
    picker.value = '';
  };
  const picker = h('input.csv', { type: 'file', accept: '.csv,.tsv,.txt', hidden: true, onchange });
  const save = () =>
    download(target()).then(
      (bytes) => saveAs(`${list.key}.csv`, bytes),
      (error) => editor.remark(sentence(error.message)),
    );
  // The device would export the present table, and not the one that shows.
  if (editor.isPast) return [];
  return [button('add', 'Import CSV', () => picker.click()), link('Export CSV', save), picker];
}

function showImport(editor, list, file, target) {
  const options = list.fields.map(({ key, title }) => h('option', { value: key }, title));
  const key = h('select', { onchange: () => check() }, options);
  const outcome = h('div.import', { role: 'status' });
  const fail = (error) => fill(outcome, h('p.problem', {}, sentence(error.message)));
  const label = h('span', {}, 'The column that tells the rows apart');
  const dialog = sheet(`Import ${file.name}`, h('label.field', {}, label, key), outcome);

  async function send(more, onResult) {
    fill(outcome, h('p.muted', {}, 'Reading the file…'));
    key.disabled = true;
    await call('POST', target({ key: key.value, ...more }), file).then(onResult, fail);
    key.disabled = false;
  }
  const finish = (result) => {
    editor.refresh();
    if (result.refused === 0) dialog.close();
    else fill(outcome, h('p', {}, 'The other rows were imported.'), refusals(result));
  };
  const check = () =>
    send({ check: 1 }, (result) => {
      const { added, changed, unchanged, refused, preview } = result;
      const tally = `${count(added, 'row')} to add, ${changed} to change and ${unchanged} unchanged.`;
      fill(
        outcome,
        h('strong', {}, tally, refused > 0 && ` ${count(refused, 'row')} will be left out.`),
        added + changed > 0 && button('primary', 'Import these rows', () => send({}, finish)),
        refusals(result),
        preview.map((difference) => h('p', {}, describe(difference, list))),
      );
    });
  check();
}

function refusals({ problems }) {
  return problems.map(({ line, message }) => h('p.problem', {}, `Line ${line}: ${message}.`));
}

function describe({ pointer, before, after }, list) {
  const [row, column] = keys(pointer);
  if (column === undefined) return `Add ${wordsOf(after, { ...list, kind: 'row' })}`;
  const field = list.fields.find(({ key }) => key === column);
  const [from, to] = [before, after].map((value) => wordsOf(value ?? '', field));
  return `${row}, ${field?.title ?? column}: ${from} → ${to}`;
}
