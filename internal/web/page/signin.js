// Signing in with a short code or a token, passing that on to another device, and signing out.
import { post } from './api.js';
import { ask } from './dialog.js';
import { $, busy, fill, h, say, svg } from './dom.js';
import { entries, isUnsent } from './outbox.js';
import { HOME, claimsOf, setToken, token, user } from './user.js';
import { clock, count } from './words.js';

const CODE_LENGTH_MAX = 20;
const QR_MARGIN = 4;

async function signIn(text) {
  const secret = text.replace(/\s/g, ''); // a mail program may have broken its lines
  try {
    if (secret.length > CODE_LENGTH_MAX && !claimsOf(secret)) throw new Error('That is neither a code nor a whole token');
    setToken(claimsOf(secret) ? secret : (await post('/v1/sign-in', { code: secret }, {}, { 'Emberline-Page': 'true' })).token);
  } catch (error) {
    showSignIn(error.status === 404 ? 'That code is wrong, used or too old. Get a new one from this same machine.' : `${error.message}.`);
  }
}

export function showSignIn(problem = '') {
  $('#sign-in').hidden = false;
  $('#signed-in').hidden = $('nav').hidden = $('#me').hidden = true;
  say($('#refused'), problem);
}

// showRefused speaks of the writes that wait, since a crew that knew nothing of them would make them again.
export function showRefused() {
  const unsent = entries().filter(isUnsent).map(({ about }) => about);
  const waiting = unsent.length ? ` This browser will send the following when ${user.name} next signs in here, but under no other name: ${unsent.join('; ')}.` : '';
  showSignIn(`Your token was refused. Ask your camp or your office for a new code.${waiting}`);
}

const askToReplace = () => ask('Sign in as somebody else?',
  `You are signed in as ${user.name}. This link would sign you out, and what you then book would belong to whoever made it.`, 'Use the link');

// followLink signs in with what the address carries after its #, and reports whether it does so at once.
// Anybody can send a link, so it replaces a token only if the user agrees.
export function followLink() {
  const link = new URLSearchParams(location.hash.slice(1));
  const secret = link.get('code') ?? link.get('token');
  if (!secret) return false;
  history.replaceState(null, '', location.pathname);
  if (!token) signIn(secret);
  else if (secret !== token) askToReplace().then((agreed) => agreed && signIn(secret));
  return !token;
}

function qrCode(rows) {
  const size = rows.length + 2 * QR_MARGIN;
  const squares = rows.flatMap((row, y) => [...row].map((dark, x) => (dark === '1' ? `M${x} ${y}h1v1h-1z` : '')));
  return svg('svg', { class: 'qr', viewBox: `${-QR_MARGIN} ${-QR_MARGIN} ${size} ${size}`, role: 'img', 'aria-label': 'A QR code that signs in' },
    svg('path', { d: squares.join('') }));
}

let lapse;

async function showCode() {
  const { code, expires_s: seconds, qr } = await post('/v1/sign-in-codes', undefined, { page: HOME });
  const local = /^(localhost|127\..*|\[::1\])$/.test(location.hostname);
  fill($('#code'), code, qrCode(qr),
    h('p', {}, `Scan that, or open ${HOME} and type:`), h('p', { class: 'code' }, code),
    h('p', {}, `It works once, until ${clock(Date.now() + seconds * 1000)}.`),
    local && h('p', { class: 'problem' }, 'Only this machine can open that address. For a phone, open this page at the machine’s address on the camp’s network.'));
  clearTimeout(lapse);
  lapse = setTimeout(() => say($('#code'), 'The code has lapsed.'), seconds * 1000);
}

async function signOut() {
  const unsent = entries().filter(isUnsent).length;
  const warning = `${count(unsent, 'write')} not saved yet will wait in this browser until you sign in here again.`;
  if (!unsent || await ask('Sign out?', warning, 'Sign out now')) setToken(null);
}

$('#sign-in').onsubmit = (event) => {
  event.preventDefault();
  signIn(event.target.elements.secret.value.trim());
};
$('#sign-out').onclick = busy(signOut);
$('#show-code').onclick = busy(showCode);
say($('#me'), user.name);
say($('#account-title'), `Signed in as ${user.name}, with the rights of ${user.rights === 'admin' ? 'an administrator' : `a ${user.rights}`}`);
