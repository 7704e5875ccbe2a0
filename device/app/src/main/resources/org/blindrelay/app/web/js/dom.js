// Builds elements. Text only ever becomes text nodes: nothing here parses HTML.

/**
 * Browsers write what a control holds to their disk, for autofill and to restore a session. They
 * may also send it away to check its spelling.
 */
const PRIVATE = { autocomplete: 'off', spellcheck: 'false' };
const CONTROLS = ['input', 'textarea', 'select'];

/** An element from "tag.class", its attributes and on… handlers, and its children. */
export function h(selector, attributes = {}, ...children) {
  const [tag, ...classes] = selector.split('.');
  const element = document.createElement(tag);
  element.classList.add(...classes);
  const all = CONTROLS.includes(tag) ? { ...PRIVATE, ...attributes } : attributes;
  for (const [name, value] of Object.entries(all)) {
    if (name.startsWith('on')) element.addEventListener(name.slice(2), value);
    else if (value !== false && value != null)
      element.setAttribute(name, value === true ? '' : value);
  }
  fill(element, ...children);
  return element;
}

/** Replaces an element's children, leaving out those that are false, null or empty. */
export function fill(element, ...children) {
  element.replaceChildren(...children.flat().filter(Boolean));
}

/** Setting `hidden` to what it is has the browser work the element's style out again. */
export function hide(element, isHidden) {
  element.toggleAttribute('hidden', Boolean(isHidden));
}

const drawn = new WeakMap();

/** Fills an element only if its data has changed, so that no button vanishes under a finger. */
export function redraw(element, data, children) {
  const signature = JSON.stringify(data);
  if (drawn.get(element) !== signature) fill(element, children());
  drawn.set(element, signature);
}

/**
 * Keeps a view for each key as the parent's children, in order. The one with the focus is never
 * moved, since that would take its focus away.
 */
export function keyed(parent, create) {
  const views = new Map();
  return (keys) => {
    const wanted = new Set(keys);
    for (const [key, view] of views) {
      if (wanted.has(key)) continue;
      view.element.remove();
      view.dispose?.();
      views.delete(key);
    }
    let next = parent.firstChild;
    return keys.map((key) => {
      if (!views.has(key)) views.set(key, create(key));
      const view = views.get(key);
      if (view.element === next || view.element.contains(document.activeElement))
        next = view.element.nextSibling;
      else parent.insertBefore(view.element, next);
      return view;
    });
  };
}

export function button(classes, label, onclick, symbol) {
  return h(
    `button.${classes}`,
    { type: 'button', onclick },
    symbol && icon(symbol),
    h('span', {}, label),
  );
}

/** A reader's form is disabled, and so is every real button in it. */
export function enabledButton(selector, onclick, ...children) {
  const onkeydown = (event) => {
    if (event.key !== 'Enter' && event.key !== ' ') return;
    event.preventDefault();
    onclick();
  };
  return h(selector, { role: 'button', tabindex: 0, onclick, onkeydown }, ...children);
}

export function link(label, onclick) {
  return enabledButton('a.link', onclick, label);
}

export function iconButton(label, symbol, onclick) {
  return h(
    'button.icon-only',
    { type: 'button', 'aria-label': label, title: label, onclick },
    icon(symbol),
  );
}

/** Shows a modal sheet, which removes itself when closed. */
export function sheet(title, ...content) {
  const dialog = h('dialog.sheet', { 'aria-label': title, onclose: () => dialog.remove() });
  dialog.append(
    h(
      'header',
      {},
      h('h2', {}, title),
      iconButton('Close', 'close', () => dialog.close()),
    ),
    h('div.sheet-body', {}, ...content),
  );
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/** A sheet that shows something of the open report, and must not outlive it. */
export function reportSheet(title, ...content) {
  const dialog = sheet(title, ...content);
  dialog.classList.add('of-report');
  return dialog;
}

export function closeReportSheets() {
  document.querySelectorAll('dialog.of-report').forEach((dialog) => dialog.close());
}

export function count(number, noun) {
  return `${number.toLocaleString()} ${noun}${number === 1 ? '' : 's'}`;
}

/** An instant, in the reader's language and time zone. */
export function moment(instant) {
  const day = { year: 'numeric', month: 'short', day: 'numeric' };
  const time = { hour: '2-digit', minute: '2-digit', timeZoneName: 'short' };
  return new Date(instant).toLocaleString(undefined, { ...day, ...time });
}

export function sentence(text) {
  return text.charAt(0).toUpperCase() + text.slice(1) + (text.endsWith('.') ? '' : '.');
}

const SHAPES = {
  alert: 'M12 4 2.5 20h19zM12 10v4.5M12 17.3v.2',
  back: 'M15 5l-7 7 7 7',
  calendar: 'M4.5 6h15v14h-15zM4.5 10.5h15M8.5 3.5v4M15.5 3.5v4',
  camera: 'M3 8h4l2-3h6l2 3h4v11H3zM12 10a3.2 3.2 0 1 0 0 6.4 3.2 3.2 0 0 0 0-6.4',
  check: 'M5 12.5l4.5 4.5L19 7.5',
  clock: 'M12 3.5a8.5 8.5 0 1 0 0 17 8.5 8.5 0 0 0 0-17M12 7.5V12l3 2',
  close: 'M6 6l12 12M18 6 6 18',
  comment: 'M4 5h16v11H10l-4 4v-4H4z',
  fleet: 'M4 6h2M10 6h10M4 12h2M10 12h10M4 18h2M10 18h10',
  lock: 'M5.5 11h13v9h-13zM8.5 11V8a3.5 3.5 0 0 1 7 0v3',
  plus: 'M12 5v14M5 12h14',
  printer: 'M7 9V4h10v5M7 17H4V9h16v8h-3M7 14h10v6H7z',
  redo: 'M15 5l5 5-5 5M20 10H9a5 5 0 0 0 0 10h3',
  search: 'M10.5 4a6.5 6.5 0 1 0 0 13 6.5 6.5 0 0 0 0-13M15.5 15.5 20 20',
  tablet: 'M6 3h12v18H6zM11 17.5h2',
  trash: 'M4.5 7h15M9.5 7V4h5v3M6.5 7l1 13h9l1-13',
  undo: 'M9 5l-5 5 5 5M4 10h11a5 5 0 0 1 0 10h-3',
};

export function icon(name) {
  const make = (tag) => document.createElementNS('http://www.w3.org/2000/svg', tag);
  const svg = make('svg');
  svg.setAttribute('viewBox', '0 0 24 24');
  svg.setAttribute('aria-hidden', 'true');
  svg.appendChild(make('path')).setAttribute('d', SHAPES[name]);
  return svg;
}
