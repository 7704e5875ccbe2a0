// What goes on paper: a copy of the report on the screen, with plain text for its controls.
// A browser prints only as much of a control as shows, and does not break one between pages.

import { h } from './dom.js';

const BLANK = '—';
const BEHIND = 'Not up to date: the report has changed, or a part was removed, during typing. Print it again.';
const NO_PICTURES = 'Some photos show only by name. The report’s own Print button waits for those that are on this device.';

/** Also for the browser's own menu and Ctrl-P. A past version that is open is printed instead. */
export function printReportsAsText() {
  const clear = () => document.querySelector('.printout')?.remove();
  addEventListener('afterprint', clear);
  addEventListener('beforeprint', () => {
    clear();
    // A field with the caret may be holding back a shipmate's edit.
    document.querySelector('.field:has(.meanwhile:not(:empty)) > :focus')?.blur();
    const past = document.querySelector('dialog[open] .form')?.closest('dialog');
    const report = past ?? document.querySelector('.report');
    const pages = report?.querySelector('.pages');
    pages?.unfold();
    if (report) document.body.prepend(printout(report));
    pages?.fold();
  });
}

function printout(report) {
  const copy = h(
    'div.printout',
    {},
    [...report.children].map((child) => child.cloneNode(true)),
  );
  const replace = (selector, words) =>
    copy
      .querySelectorAll(selector)
      .forEach((control) => control.replaceWith(h('p.entry', {}, words(control) || BLANK)));
  // A table has only the rows in sight.
  const grids = report.querySelectorAll('.grid');
  copy.querySelectorAll('.grid').forEach((grid, i) => grid.replaceWith(grids[i].forPaper()));
  copy.querySelectorAll('[hidden], .calendar, .guide, .turns, details.guidance, .review, .reviewing, .comments').forEach((element) => element.remove());
  if (report.querySelector('img[data-picture][hidden]')) copy.prepend(h('p.note', {}, NO_PICTURES));
  copy.querySelector('[data-behind]')?.replaceChildren(BEHIND);
  replace('.segments', (group) => group.querySelector(':checked + span')?.textContent);
  replace('[type=checkbox]', (box) => (box.checked ? '☑' : '☐'));
  replace('select', (menu) => menu.querySelector('[selected]').textContent);
  replace('input, textarea', (field) => field.value);
  return copy;
}
