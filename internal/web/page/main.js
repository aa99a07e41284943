// Signing in, switching between views, and keeping each of them fresh.
import { get, load, save } from './api.js';
import { drawBanner } from './banner.js';
import { $, every, say, sleep } from './dom.js';
import { fleet, loadFleet, suggest } from './fleet.js';
import { startForm } from './form.js';
import { drawInbox } from './inbox.js';
import { entries, startLedger } from './ledger.js';
import { refreshMap } from './map.js';
import { drawMine } from './mine.js';
import { drawSites } from './sites.js';
import { refreshTimeline } from './timeline.js';

const STATUS_MS = 1000;
const VIEW_MS = 3000;
const FLEET_MS = 60_000;

const VIEWS = { book: null, timeline: refreshTimeline, map: refreshMap, sites: null };

const currentView = () => (Object.hasOwn(VIEWS, location.hash.slice(1)) ? location.hash.slice(1) : 'book');

async function refreshView() {
  if (!document.hidden) await VIEWS[currentView()]?.();
}

function showView() {
  const view = currentView();
  for (const section of document.querySelectorAll('[data-view]')) section.hidden = section.dataset.view !== view;
  for (const link of $('nav').children) link.ariaCurrent = link.hash === `#${view}` ? 'page' : null;
  refreshView();
}

// A link can carry the token in its fragment, which the browser sends to no server.
function takeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (!token) return false;
  save('token', token);
  history.replaceState(null, '', location.pathname);
  return true;
}

function setToken(token) {
  save('token', token);
  location.reload();
}

function showSignIn(show) {
  $('#sign-in').hidden = !show;
  $('#refused').hidden = !load('token');
  $('main').hidden = $('nav').hidden = $('#sign-out').hidden = show;
}

async function refreshStatus() {
  try {
    const status = await get('/v1/status');
    say($('#where'), status.replica);
    showSignIn(false);
    drawBanner(status);
    drawSites(status);
    return status;
  } catch (error) {
    showSignIn(error.status === 401);
    drawBanner(null);
    return null;
  }
}

function drawBookings() {
  drawMine(entries());
  drawInbox(entries());
}

async function keepFleet() {
  await loadFleet();
  drawBookings();
  refreshView();
  if (fleet.size) await sleep(FLEET_MS);
}

async function start() {
  let status;
  while (!(status = await refreshStatus())) await sleep(STATUS_MS);
  startForm();
  startLedger(status.cluster, drawBookings);
  every(STATUS_MS, refreshStatus);
  every(STATUS_MS, keepFleet);
  every(VIEW_MS, refreshView);
  import('/demo/switches.js').catch(() => {}); // it exists only under `emberline demo`
}

$('#sign-in').onsubmit = (event) => {
  event.preventDefault();
  setToken(event.target.elements.token.value.trim());
};
$('#sign-out').onclick = () => setToken(null);
addEventListener('hashchange', () => (takeToken() ? location.reload() : showView()));
addEventListener('input', suggest);
addEventListener('focusin', suggest);

takeToken();
showView();
if (load('token')) start();
else showSignIn(true);
