// Building and updating the page. Text only ever enters it as text nodes, never as markup.

export const $ = (selector, within = document) => within.querySelector(selector);

function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith('on')) element.addEventListener(name.slice(2), value);
    else if (name === 'style') Object.entries(value).forEach(([property, to]) => element.style.setProperty(property, to));
    else if (value !== false && value !== undefined) element.setAttribute(name, value);
  }
  element.append(...present(children));
  return element;
}

// With these marks a name could turn the rest of its line round, so that T-14 reads as 41-T.
const DIRECTION_MARKS = /[\u202a-\u202e\u2066-\u2069]/g;

const present = (children) => children.flat(Infinity).filter((child) => child || child === 0)
  .map((child) => (typeof child === 'string' ? child.replace(DIRECTION_MARKS, '') : child));

export const h = (tag, attributes, ...children) => build(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  build(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const button = (label, onclick, attributes) => h('button', { type: 'button', onclick, ...attributes }, label);

export const field = (label, attributes) => h('label', {}, label, h('input', attributes));

export const table = (headings, rows) =>
  h('table', {}, h('thead', {}, h('tr', {}, headings.map((text) => h('th', { scope: 'col' }, text)))), h('tbody', {}, rows));

export const row = (warning, name, ...cells) =>
  h('tr', { class: warning && 'warning' }, h('th', { scope: 'row' }, name), cells.map((cell) => h('td', {}, cell)));

// go switches to a view at once, and puts the focus at its heading.
export function go(view) {
  if (location.hash !== `#${view}`) history.pushState(null, '', `#${view}`);
  dispatchEvent(new Event('hashchange'));
  $(`[data-view="${view}"] .title`).focus({ preventScroll: true });
  scrollTo(0, 0);
}

let drawn = new WeakMap();

export function forgetDrawn() {
  drawn = new WeakMap();
}

// A card that has just slid under a finger has not been read. So its buttons take no tap for a moment, and
// nor does any other that a double tap's second half would hit. The keyboard needs no such care, since its focus moves with the card.
const GLANCE_MS = 600;
const FINGER_PX = 20;
const movedAt = new WeakMap(); // by card
let lastTap = {};

const cardsIn = (element) => [...element.querySelectorAll('.card')];

// The key of a card's button begins with the id of what the card is about.
const subjectOf = (card) => card && $('[data-key]', card)?.dataset.key.split(' ')[0];

addEventListener('click', (event) => {
  const { target, detail, timeStamp: at, x, y } = event;
  const pressed = detail > 0 && target.closest('.card button[data-key]');
  if (!pressed) return;
  const bounced = at - lastTap.at < GLANCE_MS && Math.hypot(x - lastTap.x, y - lastTap.y) < FINGER_PX;
  if (bounced || at - movedAt.get(pressed.closest('.card')) < GLANCE_MS) event.stopPropagation();
  else lastTap = { at, x, y };
}, true);

// fill replaces an element's children unless it already shows this version, so that
// polling disturbs neither a click nor a screen reader. Focus stays with its data-key.
export function fill(element, version, ...children) {
  if (drawn.get(element) === version) return;
  drawn.set(element, version);
  const key = element.contains(document.activeElement) && document.activeElement.dataset.key;
  const before = cardsIn(element);
  element.replaceChildren(...present(children));
  if (before.length) cardsIn(element).forEach((card, i) => movedAt.set(card, subjectOf(before[i]) === subjectOf(card) ? movedAt.get(before[i]) : performance.now()));
  if (key) $(`[data-key="${CSS.escape(key)}"]`, element)?.focus();
}

// laterFocus returns a function that moves the keyboard on after a slow task, unless the user has moved it meanwhile.
export function laterFocus() {
  const from = document.activeElement;
  return (selector) => {
    const now = document.activeElement;
    if (now === from || now === document.body || (now.dataset.key && now.dataset.key === from.dataset.key)) $(selector).focus();
  };
}

// say sets an element's text, and leaves it alone if that is the same.
export const say = (element, text) => fill(element, text, text);

let troubled; // the button whose error is on show

// report shows an error from something that the user did, until they dismiss it or press that button again.
export function report(error, pressed) {
  const trouble = $('#trouble');
  troubled = pressed;
  trouble.replaceChildren(h('div', { class: 'card' }, h('p', {}, error.message), button('OK', () => trouble.replaceChildren())));
  trouble.scrollIntoView({ block: 'nearest' });
}

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

export const FAULTY = 'This page has met a fault, so what it shows may be old. Reload it.';

const faults = new Map();

// fault says above every view what has stopped working, and why. Without an error it takes that back.
// It leaves out a problem's remedy, since "write elsewhere" would have a waiting write made twice.
export function fault(what, error) {
  if (error && !error.missing) faults.set(what, `${what} The reason: ${String(error.detail ?? error.message ?? error).replace(/\.$/, '')}.`); // a machine that is behind has its own notice
  else faults.delete(what);
  const texts = [...faults.values()];
  fill($('#faults'), texts.join(), texts.map((text) => h('p', { class: 'card alarm' }, text)));
}

// every runs a task again and again. While it fails, the page says so in the given words.
export async function every(ms, task, what = 'Part of this page has stopped, so what it shows may be old.') {
  for (let failed = false; ; await sleep(ms)) {
    try {
      await task();
      if (failed) fault(what);
      failed = false;
    } catch (error) {
      fault(what, error);
      failed = true;
    }
  }
}

function drawingFailure(draw, content) {
  try {
    draw(content);
    return null;
  } catch (cause) {
    console.error(cause);
    return new Error(`This can’t be shown: ${cause.message}`);
  }
}

// latest returns a function that loads and draws, and reports whether that worked. It drops an
// answer that a later one overtook. An answer that can't be drawn is a failure too.
export function latest(load, draw, fail) {
  let begun = 0;
  let finished = 0;
  return async () => {
    const turn = ++begun;
    const { answer, error } = await load().then((answer) => ({ answer }), (error) => ({ error }));
    if (turn < finished) return !error;
    finished = turn;
    const failure = error ?? drawingFailure(draw, answer);
    if (failure && drawingFailure(fail, failure)) fault(FAULTY, failure);
    return !failure;
  };
}

// excuse returns a fail for latest, which says in an element why there is nothing to show.
export const excuse = (element) => ({ message }) => fill(element, message, h('p', { class: 'card' }, message));

// busy wraps what a button does, so that a second press does nothing meanwhile.
export const busy = (task) => async ({ currentTarget: pressed }) => {
  if (pressed.ariaDisabled) return;
  pressed.ariaDisabled = 'true';
  const name = pressed.dataset.key ?? pressed.id; // the button itself may be drawn anew
  if (name === troubled) $('#trouble').replaceChildren();
  await task().catch((error) => report(error, name));
  pressed.ariaDisabled = null;
};
