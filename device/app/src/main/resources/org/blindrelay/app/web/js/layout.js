// What a report's form calls its places and values.
import { formOf, formTitleOf } from './forms.js';
import { isObject, valueAt } from './patch.js';
import { clip } from './text.js';

const BLANKS = { line: '', text: '', cards: [], table: [], photos: [], choices: [] };
/** More fields than one page shows well. */
const LONG = 80;

const surveyed = new WeakMap();

/** Its number of fields, how many of them have each title, and whether any is internal. */
function surveyOf(form) {
  if (!surveyed.has(form)) {
    const all = (each) => [each, ...each.fields.flatMap(all)];
    const [fields, titles] = [all(form), new Map()];
    fields.forEach(({ title }) => titles.set(title, (titles.get(title) ?? 0) + 1));
    surveyed.set(form, { size: fields.length, titles, hasInternal: fields.some(({ marks }) => marks?.internal) });
  }
  return surveyed.get(form);
}

export function hasInternalFields(form) {
  return surveyOf(form).hasInternal;
}

/** Whether it is shown a section at a time. */
export function isLong(form) {
  return surveyOf(form).size > LONG && form.fields.filter(({ fields }) => fields.length > 0).length > 1;
}

/** Whether nothing is filled in at or under a place, as the device judges that. */
export function isBlank(value) {
  if (isObject(value)) return Object.values(value).every(isBlank);
  return Array.isArray(value) ? value.length === 0 : String(value ?? '').trim() === '';
}

export function hasRows(field) {
  return field?.kind === 'cards' || field?.kind === 'table';
}

/** The field at each step of a pointer. A row is a field of the kind "row", with its `list`. */
function fieldsAlong(pointer, report) {
  let field = formOf(report);
  return pointer
    .split('/')
    .slice(1)
    .map((step) => {
      field = hasRows(field)
        ? { kind: 'row', list: field, fields: field.fields }
        : field?.fields.find(({ key }) => key === step);
      return field;
    });
}

export function fieldAt(pointer, report) {
  return fieldsAlong(pointer, report).at(-1);
}

/** Whether people type a place together. Any other field is one value, which a write replaces. */
export function isSharedText(pointer, report) {
  return ['text', 'row'].includes(fieldAt(pointer, report)?.kind);
}

/** Whether the form fills a place from the keyboard. */
export function isTyped(pointer, report) {
  return ['text', 'line', 'number'].includes(fieldAt(pointer, report)?.kind);
}

/** Lists and texts are there from the start, so that shipmates add to the same ones. */
function blankOf(fields) {
  return Object.fromEntries(fields.map((field) => [field.key, startOf(field, field.initial)]));
}

/** A default's rows get ids like any others, by which a later version's are told apart. */
function startOf(field, given) {
  if (hasRows(field) && Array.isArray(given)) {
    return given.map((row) => (isObject(row) ? { ...blankRow(field), ...row } : row));
  }
  if (field.kind !== 'section' || !isObject(given ?? {})) return given ?? BLANKS[field.kind];
  const member = (each) => [each.key, startOf(each, given?.[each.key] ?? each.initial)];
  return { ...given, ...Object.fromEntries(field.fields.map(member)) };
}

function today() {
  const now = new Date();
  return new Date(now - now.getTimezoneOffset() * 60_000).toISOString().slice(0, 10);
}

/** Thousands of blank fields would not fit in one change. Each is made when it is filled in. */
function sectionsAndDefaultsOf(fields) {
  const isBare = (field) => field.kind === 'section' && field.initial === null;
  const start = (field) => (isBare(field) ? sectionsAndDefaultsOf(field.fields) : startOf(field, field.initial));
  const started = fields.filter((field) => field.initial !== null || (isBare(field) && !field.conditional));
  return Object.fromEntries(started.map((field) => [field.key, start(field)]));
}

export function blankReport(form, inspector) {
  const report = { $form: form.id, ...(isLong(form) ? sectionsAndDefaultsOf : blankOf)(form.fields) };
  const has = (key, kind) => form.fields.some((each) => each.key === key && each.kind === kind);
  if (has('date', 'date')) report.date = today();
  if (has('inspector', 'line')) report.inspector = inspector;
  return report;
}

export function blankRow(list) {
  return { id: crypto.randomUUID().slice(0, 13), ...blankOf(list.fields) };
}

/** Any value as a line of text. Other programs may have written anything anywhere. */
export function asText(value) {
  return typeof value === 'string' ? value : (JSON.stringify(value) ?? '');
}

export function titleOf(name, report) {
  const kind = formTitleOf(report);
  return asText(report.title) || kind || ('title' in report ? 'Untitled report' : name);
}

export function rowsAt(report, pointer) {
  const rows = valueAt(report, pointer);
  return Array.isArray(rows) ? rows : [];
}

export function openFindings(report) {
  return rowsAt(report, '/findings').filter((each) => !isObject(each) || each.closed !== true);
}

/** A photo's name, without what the app puts before it to make it unique. */
export function captionOf(name) {
  return name.replace(/^\d{13}-[0-9a-f]{4} /, '');
}

export function headingOf({ title, unit }) {
  return unit ? `${title} (${unit})` : title;
}

/** A row's number and first words, since numbers shift as others come and go. */
export function rowLabel(list, index, row) {
  const words = clip(asText(isObject(row) ? row[list.fields[0].key] : row).trim(), 30);
  return `${list.row_title} ${index + 1}${words && ` (${words})`}`;
}

/** What the form calls a place in a report. */
export function labelOf(pointer, report) {
  const fields = fieldsAlong(pointer, report);
  const steps = pointer.split('/');
  const depth = fields.findIndex((field) => field?.kind === 'row');
  if (depth < 0) {
    if (!fields.at(-1)) return pointer || 'The report';
    const { title } = fields.at(-1);
    const isSole = surveyOf(formOf(report)).titles.get(title) === 1;
    return isSole ? title : fields.map((each) => each.title).join(', ');
  }
  const { list } = fields[depth];
  const [index, key] = steps.slice(depth + 1);
  const row = /^\d+$/.test(index)
    ? rowLabel(list, Number(index), valueAt(report, steps.slice(0, depth + 2).join('/')))
    : `A ${list.row_title.toLowerCase()}`;
  return key ? `${row}, ${fields[depth + 1]?.title.toLowerCase() ?? key}` : row;
}

/** What the form calls a value of this field. */
export function wordsOf(value, field) {
  if (typeof value === 'boolean') return value ? 'Yes' : 'No';
  if (['row', 'section'].includes(field?.kind) && isObject(value))
    return rowInWords(value, field) || '(empty)';
  if (field?.kind === 'photos' && Array.isArray(value))
    return value.map((name) => captionOf(asText(name))).join(', ') || '(empty)';
  if (field?.kind === 'choices' && Array.isArray(value))
    return [...new Set(value.map((each) => wordsOf(asText(each), field)))].join(', ') || '(empty)';
  const text = asText(value);
  const choice = field?.choices?.find((each) => each.value === text);
  return choice?.label ?? (text ? [text, field?.unit].filter(Boolean).join(' ') : '(empty)');
}

function rowInWords(row, { fields }) {
  const others = Object.keys(row).filter((key) => key !== 'id');
  const cell = (key) => {
    const field = fields.find((each) => each.key === key);
    if (row[key] === true) return field?.title ?? key;
    return !['', 'false', '[]'].includes(asText(row[key])) && wordsOf(row[key], field);
  };
  const keys = new Set([...fields.map(({ key }) => key), ...others]);
  return [...keys].map(cell).filter(Boolean).join(' · ');
}
