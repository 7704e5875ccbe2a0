// Makes a double tap act once.
//
// The first tap often moves things, so the second would land on whatever has slid under the
// finger: the next finding's bin, another conflict's option, or a rating. So it is the place on
// the screen that is guarded, and not the button.

const PAUSE_MS = 500;
const REACH_PX = 24;
const GUARDED = 'button:not(.repeats), [type=checkbox], .choice [type=radio]';

export function ignoreSecondTaps() {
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
