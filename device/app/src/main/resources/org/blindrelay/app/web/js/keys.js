// A key that follows an undo is meant for the text that the undo is about to show, so it waits.

const MOVES = /^(Arrow|Home|End|Page|Tab)/;

export function holdKeysAfterUndo(editor, input) {
  /** The field's text and selection when the waiting keys were pressed, or null. */
  let spot = null;
  const now = () => ({ text: input.value, from: input.selectionStart, to: input.selectionEnd });

  /** Once the user moves the caret, the keys go in where it was. */
  const releaseIfMoved = () => {
    const { text, from, to } = now();
    if (spot?.text !== text || (spot.from === from && spot.to === to)) return;
    const end = spot.to;
    input.setSelectionRange(spot.from, end);
    editor.releaseKeys();
    const caret = input.selectionEnd;
    const moved = (at) => (at < end ? Math.min(at, caret) : caret + at - end);
    input.setSelectionRange(moved(from), moved(to));
  };
  // Such a key moves from where the waiting ones end, so they go in first.
  input.addEventListener('keydown', ({ key }) => MOVES.test(key) && editor.releaseKeys());
  input.addEventListener('selectionchange', releaseIfMoved);

  input.addEventListener('beforeinput', (event) => {
    releaseIfMoved();
    if (!editor.keysAfterUndo || event.inputType.startsWith('history')) return;
    const text = textOf(event, input);
    if (typeof text !== 'string') return editor.releaseKeys();
    event.preventDefault();
    spot = now();
    editor.keysAfterUndo.push(() => {
      spot = null;
      // The undo may have taken its finding away.
      if (input.isConnected) type(input, text);
    });
  });
}

/** What a key that can wait types; nothing for Backspace. */
function textOf({ data, inputType, cancelable }, input) {
  const lineBreak = input.type === 'textarea' ? '\n' : null;
  const texts = { insertText: data, insertLineBreak: lineBreak, deleteContentBackward: '' };
  return cancelable && texts[inputType];
}

function type(input, text) {
  const { value, selectionStart: from, selectionEnd: to } = input;
  const erased = text === '' && from === to ? [...value.slice(0, from)].at(-1) : '';
  input.setRangeText(text, from - (erased?.length ?? 0), to, 'end');
  input.dispatchEvent(new Event('input'));
}
