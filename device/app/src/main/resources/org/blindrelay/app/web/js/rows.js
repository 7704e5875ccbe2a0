// Keeps a view for each row of a list, so that typing stays in its row while shipmates add,
// remove and move others.
import { keyed } from './dom.js';
import { asText, blankRow, rowsAt } from './layout.js';
import { isObject } from './patch.js';

/** `create` makes a view for an object, or with true for a row that is one plain value. */
export function rowViews(editor, list, pointer, parent, create) {
  const show = keyed(parent, (key) => create(key.startsWith('plain')));
  const starts = new Map();
  let keys = [];
  let views = [];
  /** The list that the keys are of. The page's own typing changes it in place, and moves no row. */
  let listed = null;
  const focusedRow = () =>
    views.find(({ element }) => element.contains(document.activeElement))?.index ?? -1;
  const row = () => (focusedRow() < 0 ? null : `${pointer}/${focusedRow()}`);
  /** The key that the row with the focus has among these rows, where the device found it. */
  const successor = (rows, index) => {
    const [key, all] = [keys[focusedRow()], keysOf(rows, starts)];
    return all[index]?.kind === key.kind ? all[index] : soleLike(key, keys, all);
  };
  const isTyping = () => document.activeElement.matches('textarea, input:not([type])');
  const losesRow = (value, index) =>
    row() !== null &&
    (isTyping() || editor.isKeepingRow) &&
    !successor(rowsAt(value, pointer), index);
  parent.addEventListener('focusin', () => Object.assign(editor, { row, losesRow }));
  parent.addEventListener('focusout', () => {
    if (editor.isKeepingRow) setTimeout(() => editor.refresh());
  });

  /** Shows the rows in a range, and the one with the focus. */
  const draw = (from, to, focused = focusedRow()) => {
    const length = Math.max(Math.min(to, keys.length) - from, 0);
    const indexes = Array.from({ length }, (unused, offset) => from + offset);
    if (focused >= to) indexes.push(focused);
    else if (focused >= 0 && focused < from) indexes.unshift(focused);
    views = show(indexes.map((index) => `${keys[index].kind} ${keys[index].number}`));
    views.forEach((view, place) => view.update((view.index = indexes[place])));
  };

  /** The same, once the report has changed. */
  const update = (from = 0, to = Infinity) => {
    const rows = rowsAt(editor.value, pointer);
    if (rows === listed && rows.length === keys.length) return draw(from, to);
    listed = rows;
    const key = keys[focusedRow()];
    if (key && editor.movedRow !== undefined) {
      // Renumbers its like, so that the row keeps its name, or no other gets it.
      const now = successor(rows, editor.movedRow);
      const shift = now ? key.number - now.number : keys.length;
      starts.set(key.kind, (starts.get(key.kind) ?? 0) + shift);
    }
    if (editor.row === row) editor.movedRow = undefined;
    keys = keysOf(rows, starts);
    const isFocused = ({ kind, number }) => kind === key?.kind && number === key.number;
    return draw(from, to, keys.findIndex(isFocused));
  };

  const add = () => {
    if (!Array.isArray(editor.get(pointer))) editor.set(pointer, []);
    editor.edit({ op: 'add', path: `${pointer}/-`, value: blankRow(list) });
  };
  const remove = ({ element, index }) => {
    element.querySelector(':focus')?.blur();
    editor.edit({ op: 'remove', path: `${pointer}/${index}` });
  };
  const focusLast = () => parent.lastChild.querySelector('input, textarea, select').focus();
  return { update, draw, add, remove, focusLast };
}

/** Names each row, so that its fields stay in place while others come and go. */
function keysOf(rows, starts) {
  const repeats = new Map(starts);
  return rows.map((item) => {
    const kind = isObject(item) ? `id ${asText(item.id)}` : 'plain';
    const number = (repeats.get(kind) ?? 0) + 1;
    repeats.set(kind, number);
    return { kind, number, item };
  });
}

/** A row that was written anew, as by an undo, is known by an id or a content that no other has. */
function soleLike(key, before, now) {
  const sole = (isLike) =>
    [before, now].every((keys) => keys.filter(isLike).length === 1) ? now.find(isLike) : undefined;
  const byId = key.item?.id === undefined ? undefined : sole(({ kind }) => kind === key.kind);
  const json = JSON.stringify(key.item);
  return byId ?? sole(({ item }) => JSON.stringify(item) === json);
}
