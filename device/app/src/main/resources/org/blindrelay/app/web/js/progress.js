// How far a report has got, question by question.
//
// A question is a section that has no sections but conditional ones, or a field outside such.

import { isBlank } from './layout.js';
import { isObject } from './patch.js';
import { REQUIRED, mayBeNeeded, problemAt, problemsUnder } from './problems.js';

/** Whether a conditional place is neither required nor filled in. */
export function isSkipped(editor, field, pointer) {
  if (!field.conditional || mayBeNeeded(editor, pointer)) return false;
  return problemsUnder(editor, pointer).length === 0 && isBlank(editor.get(pointer));
}

function isQuestion(field) {
  return field.kind !== 'section' || field.fields.every((each) => each.kind !== 'section' || each.conditional);
}

/** The places that the form always needs, at or under a field, and that are blank. */
function blanksIn(field, pointer, value) {
  if (field.conditional) return [];
  const inner = (each) => blanksIn(each, `${pointer}/${each.key}`, isObject(value) ? value[each.key] : undefined);
  const blanks = field.kind === 'section' ? field.fields.flatMap(inner) : [];
  return blanks.length === 0 && field.required && isBlank(value) ? [pointer] : blanks;
}

/** Whether a form marks what must be answered. One that does not is taken to ask everything. */
export function requiresAny(fields) {
  return fields.some((field) => field.required || (field.kind === 'section' && requiresAny(field.fields)));
}

/**
 * The questions that count among some fields, in order. Each has its `pointer`, the blank places
 * that keep it `open`, and its number of other `problems`.
 */
export function questionsIn(editor, fields, above, asksAll) {
  return fields.flatMap((field) => {
    const pointer = `${above}/${field.key}`;
    if (isSkipped(editor, field, pointer)) return [];
    if (!isQuestion(field) || (above === '' && field.kind === 'section')) {
      const inner = questionsIn(editor, field.fields, pointer, asksAll);
      const own = problemAt(editor, pointer);
      const isLacking = own && isBlank(editor.get(pointer));
      if (!isLacking && (!own || own.message === REQUIRED)) return inner;
      return [{ pointer, open: isLacking ? [pointer] : [], problems: isLacking ? 0 : 1 }, ...inner];
    }
    const [value, found] = [editor.get(pointer), problemsUnder(editor, pointer)];
    // The last check may be from before the last tap.
    const lacking = found.filter((each) => isBlank(editor.get(each.pointer))).map((each) => each.pointer);
    const open = [...blanksIn({ ...field, conditional: false }, pointer, value), ...lacking];
    const problems = found.filter((each) => each.message !== REQUIRED && !lacking.includes(each.pointer)).length;
    if (open.length === 0 && isBlank(value)) return asksAll ? [{ pointer, open: [pointer], problems }] : [];
    return [{ pointer, open, problems }];
  });
}
