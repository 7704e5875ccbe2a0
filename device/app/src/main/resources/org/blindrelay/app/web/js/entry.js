// What a text, a line or a date shows while it has the caret.
//
// Nothing that arrives may change what the next key is meant for. If it would, the entry steps
// aside: it shows the user's own version, and keys are edits of that one, until the field is left
// and the report has those keys. It also does if a shipmate's correction is the same so far, since
// the next key would otherwise overrule that unseen.

import { h } from './dom.js';
import { asText } from './layout.js';
import { afterTap } from './taps.js';
import { clip, differingWords } from './text.js';

const CONTEXT = 20;
const LONGEST_WORDING = 24;

export class Entry {
  /** Says what the field would show if it were not aside, or what is disputed in it. */
  notice = h('small.meanwhile');
  /** Whether the user has typed since the field got the caret. */
  hasTyped = false;
  #isAside = false;
  /** From {@link Editor#entryAt}; null without the caret, and while an undo is due. */
  #own = null;
  #editor;
  #place;
  #input;
  #isDisturbed;

  /** `isDisturbed` compares the entry that shows with one that has arrived. */
  constructor(editor, place, input, { draw, isDisturbed = isAnother }) {
    this.#editor = editor;
    this.#place = place;
    this.#input = input;
    this.#isDisturbed = isDisturbed;
    input.addEventListener('focus', () => {
      editor.isTypingAside = () => this.#isAside && document.activeElement === input;
      editor.typedIn = () => (this.hasTyped && document.activeElement === input ? place() : null);
      draw();
    });
    input.addEventListener('blur', () => {
      this.follow();
      afterTap(draw);
    });
  }

  get value() {
    return this.#isAside ? this.#own.value : this.#editor.get(this.#place());
  }

  /** Takes note of the report's version, and returns the value to show. */
  follow() {
    const hasCaret = document.activeElement === this.#input;
    this.hasTyped &&= hasCaret;
    const unsent = this.#editor.asideAt(this.#place());
    if (unsent) {
      [this.#own, this.#isAside] = [unsent, true];
    } else if (!hasCaret || this.#editor.isUndoing) {
      this.release();
    } else if (!this.#isAside) {
      const [own, now] = [this.#own, this.#editor.entryAt(this.#place())];
      const hasArrived = own !== null && own.base !== now.base;
      this.#isAside = hasArrived && (this.#editor.writtenAgain === own.pointer || this.#isDisturbed(own, now));
      if (!this.#isAside) this.#own = now;
    }
    // Until the device has answered, it gives the user's side without the last keys.
    if (!this.#isAside) this.notice.textContent = this.#aboutDisputes();
    else if (!this.#editor.hasAsides) this.notice.textContent = this.#meanwhile();
    return this.value;
  }

  /** Lets the field show the report's version again. */
  release() {
    this.#own = null;
    this.#isAside = false;
  }

  /** Records what the field holds now, as one value. */
  set(value) {
    if (this.#isAside) this.#editor.setAside(this.#own, this.#place(), value);
    else this.#editor.set(this.#place(), value, true);
    this.#typed();
  }

  /** The same for shared text. */
  type(text, caret) {
    if (this.#isAside) this.#editor.typeAside(this.#own, this.#place(), text, caret);
    else this.#editor.type(this.#place(), text, caret);
    this.#typed();
  }

  #typed() {
    this.hasTyped = true;
    this.follow();
  }

  #aboutDisputes() {
    const isOwn = ({ pointer, kind }) => pointer === this.#place() && kind === 'text';
    const disputes = this.#editor.conflicts.filter(isOwn).map(wordingsOf);
    return disputes.length > 0 ? `To decide: ${clip(disputes.join('; '), 120)}` : '';
  }

  #meanwhile() {
    const conflict = this.#editor.conflictAt(this.#place());
    // A text's conflict starts with the merge, which nobody wrote.
    const sides = conflict?.values.slice(conflict.kind === 'text' ? 1 : 0);
    const all = sides?.map(({ value }) => value) ?? [this.#editor.get(this.#place())];
    const own = asText(this.value);
    const other = all.map((value) => asText(value ?? '')).find((text) => text !== own);
    return other === undefined ? '' : `Meanwhile: ${excerpt(other, own)}`;
  }
}

/** A disputed passage as it shows, and as its authors left it. */
function wordingsOf({ values: [shown, ...others] }) {
  const own = others.filter(({ merged }) => !merged);
  const named = [shown, ...(own.length > 0 ? own : others)];
  const { parts } = differingWords(named.map(({ value }) => value));
  const quoted = (part) => (part.trim() ? `“${clip(part.trim(), LONGEST_WORDING)}”` : 'nothing');
  const signed = ({ author, merged }, i) => quoted(parts[i]) + (merged ? '' : ` by ${author}`);
  return named.map(signed).join(', or ');
}

function isAnother(own, now) {
  const isNew = (conflict) => !own.conflicts.includes(conflict);
  return JSON.stringify(own.value) !== JSON.stringify(now.value) || now.conflicts.some(isNew);
}

/** A text, from just before where it differs from the user's own. */
function excerpt(text, own) {
  if (text.trim() === '') return '(erased)';
  const skipped = Math.max([...differingWords([text, own]).start].length - CONTEXT, 0);
  return (skipped > 0 ? '…' : '') + clip([...text].slice(skipped).join(''));
}
