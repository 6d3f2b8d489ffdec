// One press does one thing. The second half of a double click or a double tap, or a key that is held down,
// would otherwise land on whatever the first has put there.

const DOUBLE_TAP_MS = 350;
const DOUBLE_TAP_PX = 30;

let last = { timeStamp: -Infinity, clientX: 0, clientY: 0 };

/** @param {MouseEvent} event */
function isRepeat(event) {
  const { timeStamp, clientX, clientY } = event;
  const isNear = Math.hypot(clientX - last.clientX, clientY - last.clientY) < DOUBLE_TAP_PX;
  const isDoubleTap = matchMedia("(pointer: coarse)").matches && isNear && timeStamp - last.timeStamp < DOUBLE_TAP_MS;
  last = { timeStamp, clientX, clientY };
  return event.detail > 1 || isDoubleTap;
}

/** @param {Event} event */
function swallow(event) {
  if (!(event.target instanceof Element) || !event.target.closest("button:not(.repeats), .choice, summary")) return;
  event.preventDefault();
  event.stopPropagation();
}

addEventListener(
  "click",
  (event) => event.detail > 0 && !(event.target instanceof HTMLInputElement) && isRepeat(event) && swallow(event),
  true,
);

/** @type {HTMLButtonElement?} */
let pressed = null;

/** @param {MouseEvent} event */
function buttonUnder({ button, target }) {
  return button === 0 && target instanceof Element ? target.closest("button") : null;
}

// A browser sends no click if the button was drawn anew while it was down. If it looks the same, the press counts,
// for what was on the screen when it began.
addEventListener("mousedown", (event) => (pressed = event.detail > 1 ? null : buttonUnder(event)), true);
addEventListener(
  "mouseup",
  (event) => {
    if (pressed && !pressed.isConnected && pressed.isEqualNode(buttonUnder(event))) pressed.click();
    pressed = null;
  },
  true,
);
addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && swallow(event), true);
