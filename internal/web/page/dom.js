// Building and updating the page. Text only ever enters it as text nodes, never as markup.

export const $ = (selector, within = document) => within.querySelector(selector);

function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith('on')) element.addEventListener(name.slice(2), value);
    else if (name === 'style') Object.entries(value).forEach(([property, to]) => element.style.setProperty(property, to));
    else if (value !== false) element.setAttribute(name, value);
  }
  element.append(...present(children));
  return element;
}

const present = (children) => children.flat(Infinity).filter((child) => child || child === 0);

export const h = (tag, attributes, ...children) => build(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  build(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const button = (label, onclick, attributes) => h('button', { type: 'button', onclick, ...attributes }, label);

const drawn = new WeakMap();

// fill replaces an element's children unless it already shows this version, so that
// polling disturbs neither a click nor a screen reader. Focus stays with its data-key.
export function fill(element, version, ...children) {
  if (drawn.get(element) === version) return;
  drawn.set(element, version);
  const key = element.contains(document.activeElement) && document.activeElement.dataset.key;
  element.replaceChildren(...present(children));
  if (key) $(`[data-key="${CSS.escape(key)}"]`, element)?.focus();
}

// say sets an element's text, and leaves it alone if that is the same.
export const say = (element, text) => fill(element, text, text);

// report shows an error from something that the user did, until they dismiss it.
export function report(error) {
  const trouble = $('#trouble');
  trouble.replaceChildren(h('div', { class: 'card' }, h('p', {}, error.message), button('OK', () => trouble.replaceChildren())));
  trouble.scrollIntoView({ block: 'nearest' });
}

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

// every runs a task again and again. If it fails, the banner already says why.
export async function every(ms, task) {
  for (;;) {
    await task().catch(console.warn);
    await sleep(ms);
  }
}

// latest returns a function that loads and draws, and drops an answer that a later one overtook.
export function latest(load, draw, fail) {
  let begun = 0;
  let finished = 0;
  return async () => {
    const turn = ++begun;
    const finish = await load().then((answer) => () => draw(answer), (error) => () => fail(error));
    if (turn < finished) return;
    finished = turn;
    finish();
  };
}
