// A long form, one section at a time, with its contents and progress.
import { afterCheck } from './checking.js';
import { enabledButton, fill, h, redraw } from './dom.js';
import { releasePreviews } from './photos.js';
import { problemAt } from './problems.js';
import { isSkipped, questionsIn, requiresAny } from './progress.js';

const CONTROLS = ':is(input:not([type=file]), textarea, select, button):enabled';

/** Each section or list is a page, and so is each run of other fields. */
function pagesOf(form) {
  const pages = [];
  for (const field of form.fields) {
    const last = pages.at(-1);
    if (field.fields.length > 0) pages.push({ title: field.title, fields: [field], own: field });
    else if (last && !last.own) last.fields.push(field);
    else pages.push({ title: pages.length === 0 ? 'Particulars' : field.title, fields: [field] });
  }
  return [...pages, { title: 'All photos', fields: [] }];
}

function count(number, noun) {
  return `${number} ${noun}${number === 1 ? '' : 's'}`;
}

function inWords({ answered, total, problems, conflicts }) {
  return [
    total > 0 && `${answered} of ${total} answered`,
    problems > 0 && count(problems, 'problem'),
    conflicts > 0 && `${conflicts} to decide`,
  ]
    .filter(Boolean)
    .join(' · ');
}

/** `layOut` makes the view of some of the form's fields. That of all `photos` is the last page. */
export function pagedForm(editor, form, layOut, photos) {
  const viewOf = ({ fields }) => (fields.length > 0 ? layOut(fields) : { ...photos, dispose: () => {} });
  const [pages, asksAll] = [pagesOf(form), !requiresAny(form.fields)];
  let current = pages[0];
  let view = viewOf(current);
  /** The pages that are not skipped, each with its questions. */
  let states = [];
  /** The question that "Next unanswered" last led to, or that was last worked on. */
  let place = null;
  /** The blank places that were asked for on its page at that time. */
  let known = [];
  let forPaper = [];

  const action = (label, onclick) => enabledButton('a.step', onclick, label);
  const contents = h('ol.contents', { hidden: true });
  const toggle = action('Contents', () => {
    contents.hidden = !contents.hidden;
    update();
  });
  const [bar, summary] = [h('progress'), h('span', { role: 'status' })];
  const unanswered = action('Next unanswered', () => afterCheck(editor, goToUnanswered));
  const guide = h('nav.guide', { 'aria-label': 'Sections' }, toggle, h('div.progress', {}, summary, bar), unanswered, contents);
  const onfocusin = ({ target }) => {
    place = target.closest('[data-place]')?.dataset.place ?? place;
    known = states.find(({ page }) => page === current)?.questions.flatMap(({ open }) => open) ?? [];
  };
  const body = h('div.fields', { onfocusin }, view.element);
  const turns = h('nav.turns');
  const element = h('div.pages', {}, guide, body, turns);

  function turnTo(page) {
    contents.hidden = true;
    if (page !== current) {
      // A date is stored when its field is left.
      body.querySelector(':focus')?.blur();
      element.fold();
      view.dispose();
      current.value = null;
      [current, view, place] = [page, viewOf(page), null];
      fill(body, view.element);
      releasePreviews();
    }
    update();
    element.scrollIntoView({ block: 'start' });
  }

  function goToUnanswered() {
    const all = states.flatMap(({ page, questions }) => questions.map((each) => ({ ...each, page })));
    const last = all.findLastIndex(({ pointer }) => `${place}/`.startsWith(`${pointer}/`));
    // The answer that was just given may have opened more of its own question.
    const hasOpenedMore = last >= 0 && all[last].open.some((each) => !known.includes(each));
    const from = last >= 0 ? last + (hasOpenedMore ? 0 : 1) : Math.max(all.findIndex(({ page }) => page === current), 0);
    const next = [...all.slice(from), ...all.slice(0, from)].find(({ open }) => open.length > 0);
    if (!next || !element.isConnected) return;
    turnTo(next.page);
    const find = (pointer) => body.querySelector(`[data-place="${CSS.escape(pointer)}"]`);
    const question = find(next.pointer);
    (find(next.open[0]) ?? question).querySelector(CONTROLS)?.focus({ preventScroll: true });
    question.scrollIntoView({ block: 'start' });
    place = next.pointer;
  }

  /** The page's own edits change the value in place, and only in the section that shows. */
  function questionsOf(page) {
    const { value, problems } = editor;
    if (page === current || page.value !== value || page.problems !== problems)
      Object.assign(page, { value, problems, questions: questionsIn(editor, page.fields, '', asksAll) });
    return page.questions;
  }

  function stateOf(page) {
    const questions = questionsOf(page);
    const isHere = ({ pointer }) => page.fields.some(({ key }) => pointer.split('/')[1] === key);
    return {
      page,
      questions,
      total: questions.length,
      answered: questions.filter(({ open }) => open.length === 0).length,
      problems: questions.reduce((sum, { problems }) => sum + problems, 0),
      conflicts: editor.conflicts.filter(isHere).length,
    };
  }

  function update() {
    const shows = (page) => page.fields.length === 0 || !page.fields.every((field) => isSkipped(editor, field, `/${field.key}`));
    states = pages.filter((page) => page === current || shows(page)).map(stateOf);
    if (!shows(current) && states.length > 1 && !body.contains(document.activeElement)) {
      const index = states.findIndex(({ page }) => page === current);
      return turnTo((states[index + 1] ?? states[index - 1]).page);
    }
    const sum = (key) => states.reduce((all, state) => all + state[key], 0);
    const [answered, total] = [sum('answered'), sum('total')];
    const words = inWords({ answered, total, problems: sum('problems') + (problemAt(editor, '') ? 1 : 0) });
    redraw(summary, words, () => words);
    Object.assign(bar, { max: Math.max(total, 1), value: answered });
    unanswered.hidden = answered === total;
    toggle.setAttribute('aria-expanded', !contents.hidden);
    const entry = (state) =>
      h(
        'li',
        { 'aria-current': state.page === current && 'page' },
        enabledButton('a', () => turnTo(state.page), h('span', {}, state.page.title), h(state.problems > 0 ? 'small.rule' : 'small', {}, inWords(state))),
      );
    const listed = states.map((state) => [pages.indexOf(state.page), inWords(state)]);
    if (!contents.hidden) redraw(contents, [listed, pages.indexOf(current)], () => states.map(entry));
    const index = states.findIndex(({ page }) => page === current);
    const [before, after] = [states[index - 1]?.page, states[index + 1]?.page];
    redraw(turns, [before, after].map((page) => pages.indexOf(page)), () => [
      before && action(`Back: ${before.title}`, () => turnTo(before)),
      after && action(`Next: ${after.title}`, () => turnTo(after)),
    ]);
    return view.update();
  }

  element.turnToPlace = (pointer) =>
    turnTo(pages.find(({ fields }) => fields.some(({ key }) => key === pointer.split('/')[1])) ?? current);

  /** Paper has every section. The one on the screen stays as it is, and the others do not show. */
  element.unfold = () => {
    if (forPaper.length === 0) {
      const index = pages.indexOf(current);
      const [above, below] = [pages.slice(0, index), pages.slice(index + 1)].map((some) => some.map(viewOf));
      const unseen = (views) => h('div.fields.for-paper', {}, views.map((each) => each.element));
      body.prepend(unseen(above));
      body.append(unseen(below));
      forPaper = [...above, ...below];
    }
    forPaper.forEach((each) => each.update());
  };
  element.fold = () => {
    forPaper.splice(0).forEach((each) => each.dispose());
    body.querySelectorAll('.for-paper').forEach((each) => each.remove());
  };

  return { element, update, dispose: () => [element.fold, view.dispose].forEach((end) => end()) };
}
