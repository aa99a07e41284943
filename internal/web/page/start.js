// @ts-check
// Starts the page, or says in plain words why this browser can't run it. An old browser must be able to read this
// file, so it imports nothing before its checks, and keeps to the syntax of 2018.

const TOO_OLD = 'This browser is too old for this page, or has some of its features switched off. The page needs Safari 16 (iOS 16), Chrome 110 or Firefox 115, or a later one.';
const BLOCKED = 'This browser does not let the page store anything, so a booking could be lost. In its settings, allow cookies and site data for this address. Then reload the page.';

// Array.prototype.toSorted is the newest feature that the page uses.
const isNewEnough = () => 'toSorted' in Array.prototype && ['indexedDB', 'BroadcastChannel', 'HTMLDialogElement', 'TextDecoderStream'].every((name) => name in window);

function mayStore() {
  try {
    return localStorage.length >= 0 && sessionStorage.length >= 0;
  } catch {
    return false;
  }
}

async function start() {
  if (!isNewEnough()) return TOO_OLD;
  if (!mayStore()) return BLOCKED;
  try {
    await (await import('./main.js')).main();
    return '';
  } catch (error) {
    return `This page could not start, so reload it. The reason: ${error instanceof Error ? error.message : error}`;
  }
}

start().then((problem) => {
  const note = /** @type {HTMLElement} */ (document.getElementById('starting'));
  if (problem) Object.assign(note, { className: 'card alarm', textContent: problem });
  else note.remove();
});
