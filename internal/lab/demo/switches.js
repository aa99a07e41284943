// The demo's switches. Only `emberline demo` serves this file.
import { get, post } from '../page/api.js';
import { $, button, every, fill, h, report } from '../page/dom.js';

const REFRESH_MS = 2000;

const STEPS = [
  'Cut camp-1, and book T-31 on Engine 41’s page.',
  'Book T-31 for the same hours on Hotshots 7’s page.',
  'Heal camp-1, and watch Engine 41’s page.',
];

function draw({ cut, stopped, pages }) {
  const action = (key, label, path) => button(label, () => post(path).then(draw, report), { 'data-key': key });
  const camp = ([name, isCut]) =>
    (isCut ? action(name, `Heal ${name}`, `/demo/heal/${name}`) : action(name, `Cut ${name}`, `/demo/cut/${name}`));
  fill($('#demo'), JSON.stringify([cut, stopped]),
    h('div', {}, h('h2', {}, 'Demo: cause a clash'), h('ol', {}, STEPS.map((step) => h('li', {}, step)))),
    h('div', {},
      h('div', { class: 'row' }, Object.entries(cut).map(camp),
        stopped ? action('primary', `Start ${stopped} again`, '/demo/start') : action('primary', 'Stop the primary’s office', '/demo/stop')),
      h('div', { class: 'row' }, 'Open:', pages.map((page) => h('a', { href: page.url, target: '_blank' }, page.title)))));
  $('#demo').hidden = false;
}

every(REFRESH_MS, async () => draw(await get('/demo/switches')));
