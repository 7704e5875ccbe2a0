// A list whose rows are lines of a grid. Only those in sight are in the page, however many there are.
import { csvButtons } from './csv.js';
import { button, count, h, iconButton, link, redraw } from './dom.js';
import { control, guidanceOf, internalTag, problemNote } from './fields.js';
import { asText, headingOf, labelOf, rowsAt, wordsOf } from './layout.js';
import { isObject } from './patch.js';
import { rowViews } from './rows.js';

/** As the style sheet has it. */
const ROW_REMS = 3.125;
const SPARE_ROWS = 6;
const LISTED_PROBLEMS = 3;
/** So many digits fit between the margins of A4, beside the rows' numbers. */
const DIGITS_ACROSS = 66;
const LEAST_DIGITS = 5;
const FIGURE = /([-−+.]?\d(?:[-+\d.,:/'eE]{0,56}\d)?)/;

export function tableSection(editor, list, pointer) {
  const noun = list.row_title.toLowerCase();
  const all = () => rowsAt(editor.value, pointer);
  const body = h('div.grid-body', { role: 'rowgroup' });
  const headings = [{ title: 'No.' }, ...list.fields].map((field) =>
    h('span', { role: 'columnheader' }, headingOf(field), internalTag(field), guidanceOf(field)),
  );
  const grid = h(
    'div.grid',
    { role: 'table', 'aria-label': list.title, onscroll: () => rows.draw(...inSight()) },
    h('div.grid-row.grid-head', { role: 'row' }, headings),
    body,
  );
  grid.style.setProperty('--columns', list.fields.length);
  grid.classList.toggle('dated', list.fields.some(({ kind }) => ['date', 'time'].includes(kind)));
  grid.forPaper = () => plainTable(list, all());
  grid.showPlace = (place) => scrollTo(parseInt(place.slice(pointer.length + 1)) || 0);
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
      cells.map((each) => each.element),
      !list.read_only && iconButton(`Remove ${noun}`, 'trash', () => rows.remove(view)),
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
    !list.read_only && button('add', `Add ${noun}`, add, 'plus'),
    ...csvButtons(editor, list, pointer),
    link('Find a row', find),
  ];
  const heading = h('h2', {}, list.title, internalTag(list), ' ', tally, note.element);
  const below = [h('div.actions', {}, actions), problems];
  const element = h('section.card', {}, heading, guidanceOf(list), grid, below);
  return { element, update };
}

/** No figure breaks across lines, so a table that is too wide for them comes in several parts. */
function plainTable({ fields }, rows) {
  const parts = [[]];
  for (const column of fields.map((field, i) => plainColumn(field, rows, i === 0))) {
    if (parts.at(-1).length > 0 && widthOf([...parts.at(-1), column]) > DIGITS_ACROSS) parts.push([]);
    parts.at(-1).push(column);
  }
  return h('div', {}, parts.map((columns) => plainPart(columns, parts.length > 1)));
}

function plainColumn(field, rows, isFirst) {
  const values = rows.map((row) => (isObject(row) ? row[field.key] : isFirst ? row : undefined));
  const texts = values.map((value) => asText(value) && wordsOf(value, field));
  const longest = (pieces) => pieces.reduce((most, piece) => Math.max(most, piece.length), LEAST_DIGITS);
  const heading = headingOf(field);
  const width = longest(texts.flatMap((text) => text.split(FIGURE).filter((_, i) => i % 2))) + 1;
  return { heading, texts, width, wanted: longest([heading, ...texts].flatMap((text) => text.split(/\s+/))) + 2 };
}

function widthOf(columns) {
  return columns.reduce((sum, { width }) => sum + width, 0);
}

function plainPart(columns, isNumbered) {
  // Words may break anywhere so that nothing is cut off, but a column first gets up to its share.
  const spare = (DIGITS_ACROSS - widthOf(columns)) / columns.length;
  const headings = columns.map(({ heading, width, wanted }) => {
    const element = h('th', {}, heading);
    element.style.minWidth = `${Math.min(wanted, width + spare) - 1}ch`;
    return element;
  });
  const pieces = (text) => text.split(FIGURE).map((piece, i) => (i % 2 ? h('span.figure', {}, piece) : piece));
  const cell = (text) =>
    FIGURE.exec(text)?.[0] === text ? h('td.figure', {}, text) : h('td', {}, pieces(text));
  const body = h('tbody');
  columns[0].texts.forEach((_, row) =>
    body.append(h('tr', {}, isNumbered && cell(`${row + 1}`), columns.map(({ texts }) => cell(texts[row])))),
  );
  return h('table', {}, h('thead', {}, h('tr', {}, isNumbered && h('th.figure', {}, 'No.'), headings)), body);
}
