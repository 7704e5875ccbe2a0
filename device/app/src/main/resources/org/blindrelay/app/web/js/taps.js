// Makes a tap act on what it was aimed at, and a double tap act once.
//
// The first tap often moves things, so the second would land on whatever has slid under the
// finger: the next finding's bin, another conflict's option, or a rating. So it is the place on
// the screen that is guarded, and not the button.

const PAUSE_MS = 500;
const REACH_PX = 24;
const GUARDED = 'button:not(.repeats), [type=checkbox], .choice [type=radio]';

/** A menu that opens under the finger never reports the end of its press. */
const LONGEST_PRESS_MS = 1000;

/** While a press is under way, what waits for its end. */
let waiting = null;

/** Puts off what may move the form, so that a press and its release land on the same thing. */
export function afterTap(action) {
  if (waiting) waiting.push(action);
  else action();
}

export function guardTaps() {
  watchPresses();
  ignoreSecondTaps();
}

function watchPresses() {
  let timer;
  const endIn = (delay) => {
    clearTimeout(timer);
    timer = setTimeout(() => {
      const actions = waiting ?? [];
      waiting = null;
      actions.forEach((action) => action());
    }, delay);
  };
  // A finger moves the focus with the mouse's events too.
  const onmousedown = ({ target }) => {
    waiting ??= [];
    // A selection takes as long as it takes.
    if (target.matches?.('textarea')) clearTimeout(timer);
    else endIn(LONGEST_PRESS_MS);
  };
  addEventListener('mousedown', onmousedown, true);
  for (const type of ['mouseup', 'dragend', 'contextmenu']) {
    addEventListener(type, () => endIn(0), true);
  }
}

function ignoreSecondTaps() {
  let first = null;
  const isSecond = (event) =>
    first !== null &&
    event.timeStamp - first.timeStamp < PAUSE_MS &&
    // A click from the keyboard has no place.
    (event.detail === 0 || first.detail === 0
      ? event.target === first.target
      : Math.hypot(event.clientX - first.clientX, event.clientY - first.clientY) < REACH_PX);
  const onclick = (event) => {
    if (isSecond(event)) {
      event.preventDefault();
      event.stopPropagation();
    } else {
      first = event.target.closest?.(GUARDED) ? event : null;
    }
  };
  addEventListener('click', onclick, true);
  // Otherwise it would still move the focus.
  addEventListener('mousedown', (event) => isSecond(event) && event.preventDefault(), true);
}
