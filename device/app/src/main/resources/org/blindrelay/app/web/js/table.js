// A list whose rows are lines of a grid. Only those in sight are in the page, however many there are.
import { csvButtons } from './csv.js';
import { button, count, h, iconButton, link, redraw } from './dom.js';
import { control, problemNote } from './fields.js';
import { asText, headingOf, labelOf, rowsAt, wordsOf } from './layout.js';
import { isObject } from './patch.js';
import { rowViews } from './rows.js';

/** As the style sheet has it. */
const ROW_REMS = 3.125;
const SPARE_ROWS = 6;
const LISTED_PROBLEMS = 3;
/** The width between the margins of an A5 sheet. */
const PAPER_MM = 116;

export function tableSection(editor, list, pointer) {
  const noun = list.row_title.toLowerCase();
  const all = () => rowsAt(editor.value, pointer);
  const body = h('div.grid-body', { role: 'rowgroup' });
  const headings = ['No.', ...list.fields.map(headingOf)].map((text) =>
    h('span', { role: 'columnheader' }, text),
  );
  const grid = h(
    'div.grid',
    { role: 'table', 'aria-label': list.title, onscroll: () => rows.draw(...inSight()) },
    h('div.grid-row.grid-head', { role: 'row' }, headings),
    body,
  );
  grid.style.setProperty('--columns', list.fields.length);
  grid.forPaper = () => plainTable(list, all());
  const rows = rowViews(editor, list, pointer, body, line);

  const rowHeight = () => ROW_REMS * parseFloat(getComputedStyle(document.documentElement).fontSize);
  function inSight() {
    const first = Math.floor(grid.scrollTop / rowHeight());
    const last = first + Math.ceil(innerHeight / rowHeight());
    return [Math.max(first - SPARE_ROWS, 0), last + SPARE_ROWS];
  }

  function scrollTo(index) {
    grid.scrollTop = index * rowHeight();
    rows.draw(...inSight());
  }

  function line(isPlain) {
    const place = () => `${pointer}/${view.index}`;
    const cell = (field) => control(editor, () => `${place()}/${field.key}`, field, { inGrid: true });
    const cells = isPlain
      ? [control(editor, place, { ...list.fields[0], kind: 'line' }, { inGrid: true })]
      : list.fields.map(cell);
    const number = h('span.muted', { role: 'rowheader' });
    const element = h(
      'div.grid-row',
      { role: 'row' },
      number,
      cells.map((each) => h('div', { role: 'cell' }, each.element)),
      iconButton(`Remove ${noun}`, 'trash', () => rows.remove(view)),
    );
    const update = (index) => {
      number.textContent = index + 1;
      element.ariaRowIndex = index + 2;
      element.style.top = `${index * ROW_REMS}rem`;
      cells.forEach((each) => each.update());
    };
    const view = { element, update };
    return view;
  }

  let sought = '';
  function find() {
    const asked = prompt(`Find the next ${noun} that has:`, sought);
    if (!asked) return;
    sought = asked;
    const has = (row) =>
      wordsOf(row, { ...list, kind: 'row' })
        .toLowerCase()
        .includes(sought.toLowerCase());
    const top = Math.round(grid.scrollTop / rowHeight());
    const next = all().findIndex((row, index) => index > top && has(row));
    const index = next < 0 ? all().findIndex(has) : next;
    if (index < 0) alert(`No ${noun} has “${sought}”.`);
    else scrollTo(index);
  }

  const add = () => {
    rows.add();
    update();
    scrollTo(all().length);
    rows.focusLast();
  };
  const note = problemNote(editor, () => pointer);
  const tally = h('span.muted');
  const problems = h('div.row-problems');
  function update() {
    const { length } = all();
    body.style.height = `${length * ROW_REMS}rem`;
    grid.ariaRowCount = length + 1;
    tally.textContent = count(length, 'row');
    rows.update(...inSight());
    note.update();
    const own = editor.problems.filter((each) => each.pointer.startsWith(`${pointer}/`));
    const jump = (problem) =>
      link(`${labelOf(problem.pointer, editor.value)} ${problem.message}.`, () =>
        scrollTo(parseInt(problem.pointer.slice(pointer.length + 1))),
      );
    const [listed, more] = [own.slice(0, LISTED_PROBLEMS), own.length - LISTED_PROBLEMS];
    redraw(problems, [listed, more], () => [
      ...listed.map(jump),
      more > 0 && h('p.muted', {}, `and ${more} more`),
    ]);
  }
  const actions = [
    button('add', `Add ${noun}`, add, 'plus'),
    ...csvButtons(editor, list, pointer),
    link('Find a row', find),
  ];
  const heading = h('h2', {}, list.title, ' ', tally, note.element);
  const element = h('section.card', {}, heading, grid, h('div.actions', {}, actions), problems);
  return { element, update };
}

function plainTable({ fields }, rows) {
  const cell = (value, field) => h('td', {}, asText(value) && wordsOf(value, field));
  const cells = (row) =>
    isObject(row) ? fields.map((field) => cell(row[field.key], field)) : [cell(row)];
  const body = h('tbody');
  rows.forEach((row) => body.append(h('tr', {}, cells(row))));
  const headings = fields.map((field) => h('th', {}, headingOf(field)));
  // Words may break anywhere so that nothing is cut off, but a column first gets up to its share.
  headings.forEach((heading, i) => {
    const column = [heading, ...[...body.rows].map((row) => row.cells[i])];
    const words = column.flatMap((each) => each?.textContent.split(/\s+/) ?? []);
    const longest = words.reduce((most, word) => Math.max(most, word.length), 0);
    heading.style.minWidth = `min(${longest + 2}ch, ${PAPER_MM / fields.length}mm)`;
  });
  return h('table', {}, h('thead', {}, h('tr', {}, headings)), body);
}
