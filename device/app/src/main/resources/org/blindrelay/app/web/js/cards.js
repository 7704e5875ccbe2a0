// A list whose rows are cards, such as the findings.
import { button, h, iconButton } from './dom.js';
import { control, guidanceOf, internalTag, problemNote } from './fields.js';
import { asText } from './layout.js';
import { rowViews } from './rows.js';

export function cardsSection(editor, list, pointer) {
  const noun = list.row_title.toLowerCase();
  const parent = h('div.findings');
  const rows = rowViews(editor, list, pointer, parent, card);

  function card(isPlain) {
    const place = () => `${pointer}/${view.index}`;
    const cell = (field) =>
      control(editor, () => `${place()}/${field.key}`, field, {
        classes: ['text', 'photos'].includes(field.kind) ? '.wide' : '',
      });
    // Another program may have written a row as one value.
    const fields = isPlain
      ? [control(editor, place, { ...list.fields[0], kind: 'text' }, { classes: '.wide' })]
      : [...list.fields.map(cell), otherMembers(editor, place, list.fields)];
    const [title, rowNote] = [h('span'), problemNote(editor, place)];
    const heading = h('h3', {}, title, !isPlain && rowNote.element);
    const remove = iconButton(`Remove ${noun}`, 'trash', () => rows.remove(view));
    const element = h(
      'article.finding',
      {},
      h('header', {}, heading, !list.read_only && remove),
      fields.map((field) => field.element),
    );
    const update = (index) => {
      title.textContent = `${list.row_title} ${index + 1}`;
      rowNote.update();
      element.dataset.severity =
        editor.get(`${place()}/closed`) === true ? '' : asText(editor.get(`${place()}/severity`));
      fields.forEach((field) => field.update());
    };
    const view = { element, update };
    return view;
  }

  const add = () => {
    rows.add();
    rows.update();
    rows.focusLast();
  };
  const note = problemNote(editor, () => pointer);
  const heading = h('h2', {}, list.title, internalTag(list), note.element);
  const adder = !list.read_only && button('add', `Add ${noun}`, add, 'plus');
  return {
    element: h('section.card', {}, heading, guidanceOf(list), parent, adder),
    update: () => [rows, note].forEach((part) => part.update()),
  };
}

/** Whatever other programs have written in a row that the form has no place for. */
function otherMembers(editor, place, fields) {
  const element = h('pre.wide');
  const isOther = ([key, value]) => {
    const kind = fields.find((field) => field.key === key)?.kind;
    return kind ? kind === 'check' && typeof value !== 'boolean' : key !== 'id';
  };
  const update = () => {
    const others = Object.entries(editor.get(place())).filter(isOther);
    element.hidden = others.length === 0;
    element.textContent = JSON.stringify(Object.fromEntries(others), null, 2);
  };
  return { element, update };
}
