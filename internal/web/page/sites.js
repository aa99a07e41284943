// The office's table of sites. Elsewhere, the machines that this one can reach.
import { $, fill, h } from './dom.js';
import { count, duration } from './words.js';

// A heartbeat and two rounds of the voters' reports fit in this.
const QUIET_S = 10;

const table = (headings, rows) =>
  h('table', {}, h('thead', {}, h('tr', {}, headings.map((text) => h('th', { scope: 'col' }, text)))), h('tbody', {}, rows));

const row = (warning, name, ...cells) =>
  h('tr', { class: warning && 'warning' }, h('th', { scope: 'row' }, name), cells.map((text) => h('td', {}, text)));

function siteRow({ site, heard, silent_s: silent, lag, backlog }) {
  if (!heard) return row(true, site, '! None since this server started', 'unknown', 'unknown');
  if (silent > QUIET_S) return row(true, site, `! ${duration(silent)} ago`, `up to ${count(lag, 'commit')}`, `unknown; was ${backlog}`);
  return row(false, site, 'In touch', count(lag, 'commit'), count(backlog, 'write'));
}

function office(status) {
  return table(['Site', 'Last contact', 'Behind by', 'Waiting there'], [
    row(false, status.site, 'Here', count(Math.max(0, status.horizon - status.commit), 'commit'), count(status.tentative, 'write')),
    (status.sites ?? []).map(siteRow),
  ]);
}

const STANDINGS = { primary: 'The primary', voter: 'Votes', learner: 'Has no vote yet', waiting: 'Waits to be admitted', removed: 'Removed' };

// Only a voter links to all the others, so only there is a missing link a warning.
function group({ role, voters }) {
  const voterRow = ({ name, site, standing, linked }) => {
    const missing = role === 'voter' && !linked;
    return row(missing, name, site, STANDINGS[standing] + (missing ? ' (! out of reach)' : ''));
  };
  return voters ? [h('h2', {}, 'The commit group'), table(['Server', 'Site', 'Standing'], voters.map(voterRow))] : [];
}

function camp({ links }) {
  return [
    h('p', {}, 'An office server’s page lists every site. From here, these machines are in reach:'),
    links.length ? table(['Machine', 'Site'], links.map((link) => row(false, link.peer, link.site))) : h('p', {}, 'None.'),
  ];
}

export function drawSites(status) {
  const content = h('div', {},
    h('h2', {}, status.primary ? `The primary is ${status.primary}` : 'No primary is in reach'),
    h('p', { class: 'quiet' }, status.stalled ? `Nothing becomes final here: ${status.stalled}.` : 'It is the server that makes bookings final.'),
    status.role === 'voter' ? office(status) : camp(status),
    group(status));
  fill($('#site-table'), content.textContent, content);
}
