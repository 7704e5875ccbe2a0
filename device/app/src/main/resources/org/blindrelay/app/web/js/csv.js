// Rows from and to a spreadsheet. The device reads the file, first only for a preview.
import { call, download, path } from './api.js';
import { button, count, fill, h, link, reportSheet, sentence, sheet } from './dom.js';
import { formsOnOffer, loadForms } from './forms.js';
import { saveAs } from './host.js';
import { wordsOf } from './layout.js';
import { keys } from './patch.js';

const MAX_PREVIEW = 100;

/** For a table of a report. */
export function csvButtons(editor, list, pointer) {
  const target = (more) => `${editor.path('csv')}?${new URLSearchParams({ table: pointer, ...more })}`;
  const picker = filePicker('csv', (file) => {
    const key = h('select', {}, list.fields.map((each) => h('option', { value: each.key }, each.title)));
    showImport(file, {
      noun: 'row',
      questions: { 'The column that tells the rows apart': key },
      key,
      target,
      fields: () => list.fields,
      onImported: () => editor.refresh(),
      editor,
    });
  });
  const save = () =>
    download(target()).then(
      (bytes) => saveAs(`${list.key}.csv`, bytes),
      (error) => editor.remark(sentence(error.message)),
    );
  // The device would export the present table, and not the one that shows.
  if (editor.isPast) return [];
  const importer = !list.read_only && button('add', 'Import CSV', () => picker.click());
  return [importer, link('Export CSV', save), picker];
}

/** A button that makes a report of each row of a file, in the space that `space()` gives. */
export function reportImporter(space, onImported) {
  const picker = filePicker('reports-csv', async (file) => {
    // If the app is out of reach, the preview says so.
    await loadForms(space()).catch(() => {});
    const [target, forms] = [path('spaces', space(), 'csv'), formsOnOffer(space())];
    const idOf = ({ id, importId }) => id ?? importId;
    const options = forms.map((each) => h('option', { value: idOf(each) }, each.title));
    const form = h('select', { name: 'form' }, options, h('option', { value: '' }, 'None'));
    const key = h('input', { name: 'key', placeholder: 'Type its heading, and press Enter' });
    showImport(file, {
      noun: 'report',
      questions: { 'The form of these reports': form, 'The column that names each report': key },
      key,
      target: (more) => `${target}?${new URLSearchParams({ ...more, spare_signed: 1, ...(form.value && { form: form.value }) })}`,
      fields: () => forms.find((each) => idOf(each) === form.value)?.fields ?? [],
      onImported,
    });
  });
  return h('span', {}, button('link', 'Import reports', () => picker.click()), picker);
}

function filePicker(className, onFile) {
  const onchange = () => {
    onFile(picker.files[0]);
    picker.value = '';
  };
  const picker = h(`input.${className}`, { type: 'file', accept: '.csv,.tsv,.txt', hidden: true, onchange });
  return picker;
}

function showImport(file, { noun, questions, key, target, fields, onImported, editor }) {
  const outcome = h('div.import', { role: 'status' });
  const fail = (error) =>
    fill(outcome, h('p.problem', {}, sentence(error.message)), button('plain', 'Preview again', check));
  const labels = Object.entries(questions).map(([words, control]) =>
    h('label.field', {}, h('span', {}, words), control),
  );
  // A preview holds only for the answers that it was made with.
  const answers = h('fieldset.form', { oninput: () => fill(outcome), onchange: () => check() }, labels);
  const dialog = (editor ? reportSheet : sheet)(`Import ${file.name}`, answers, outcome);

  async function send(more, onResult) {
    fill(outcome, h('p.muted', {}, 'Reading the file…'));
    answers.disabled = true;
    const request = () => call('POST', target({ key: key.value, ...more }), file);
    await (editor && more.code ? editor.importRows(request) : request()).then(onResult, fail);
    answers.disabled = false;
  }
  const finish = (result) => {
    onImported();
    if (result.refused === 0) dialog.close();
    else fill(outcome, h('p', {}, 'The other rows were imported.'), refusals(result));
  };
  const preview = (result) => {
    const { added, changed, unchanged, refused, code } = result;
    const confirm = () => (!editor || editor.mayGoOn()) && send({ code }, finish);
    const tally = `${count(added, noun)} to add, ${changed} to change and ${unchanged} unchanged.`;
    fill(
      outcome,
      h('strong', {}, tally, refused > 0 && ` ${count(refused, 'row')} will be left out.`),
      added + changed > 0 && button('primary', `Import these ${noun}s`, confirm),
      refusals(result),
      result.warnings.map((warning) => h('p.problem', {}, sentence(warning))),
      result.preview.map((difference) => h('p', {}, describe(difference, fields()))),
      result.preview.length === MAX_PREVIEW && h('p.muted', {}, `Only the first ${MAX_PREVIEW} changes are listed.`),
    );
  };
  const check = () => key.value && !answers.disabled && send({ check: 1 }, preview);
  check();
}

function refusals({ problems, refused }) {
  const lines = problems.map(({ line, message }) => `Line ${line}: ${message}.`);
  if (refused > lines.length) lines.push(`And ${count(refused - lines.length, 'more row')}.`);
  return lines.map((line) => h('p.problem', {}, line));
}

function describe({ pointer, before, after }, fields) {
  const [row, ...place] = keys(pointer);
  if (place.length === 0) return `Add ${row}: ${wordsOf({ ...after, $form: undefined }, { kind: 'row', fields })}`;
  const field = place.reduce((parent, step) => parent?.fields.find(({ key }) => key === step), { fields });
  const [from, to] = [before, after].map((value) => wordsOf(value ?? '', field));
  return `${row}, ${field?.title ?? place.join(', ')}: ${from} → ${to}`;
}
