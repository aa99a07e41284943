// At an office: every site, and every machine. Elsewhere, the machines that this one can reach.
import { get } from './api.js';
import { $, excuse, fill, h, latest, row, table } from './dom.js';
import { isDark } from './reach.js';
import { count, duration } from './words.js';

// Word of a running machine may be 20 s old.
const SILENT_S = 45;
const WAITED_S = 60;
// Of the lone replicas the server sends so many, and first those that need looking after.
const LONE_SHOWN = 100;

function siteRow(report) {
  const { site, heard, silent_s: silent, lag, backlog } = report;
  if (!heard) return row(true, site, '! None yet', 'unknown', 'unknown');
  if (isDark(report)) return row(true, site, `! ${duration(silent)} ago`, `up to ${count(lag, 'commit')}`, `unknown; was ${backlog}`);
  return row(false, site, 'In touch', count(lag, 'commit'), count(backlog, 'update'));
}

function office(status) {
  const { lone } = status;
  return table(['Site', 'Last contact', 'Behind by', 'Waiting there'], [
    row(false, status.site, 'Here', count(Math.max(0, status.horizon - status.commit), 'commit'), count(status.tentative, 'update')),
    (status.sites ?? []).map(siteRow),
    lone ? row(false, count(lone.count, 'lone replica'), `${lone.count - lone.silent} in touch`, 'see below', count(lone.backlog, 'update')) : [],
  ]);
}

const STANDINGS = { primary: 'The primary', voter: 'Votes', learner: 'Has no vote yet', waiting: 'Waits to be admitted', removed: 'Removed' };

// Only a voter links to all the others, so only there is a missing link a warning.
function group({ role, voters }) {
  const voterRow = ({ name, site, standing, linked }) => {
    const missing = role === 'voter' && !linked;
    return row(missing, name, site, STANDINGS[standing] + (missing ? ' (! out of reach)' : ''));
  };
  return voters ? [h('h3', {}, 'The commit group'), table(['Server', 'Site', 'Standing'], voters.map(voterRow))] : [];
}

function camp({ links }) {
  return [
    h('p', {}, 'An office server’s page lists every site. From here, these machines are in reach:'),
    links.length ? table(['Machine', 'Site'], links.map((link) => row(false, link.peer, link.site))) : h('p', {}, 'None.'),
  ];
}

// machines lists first those that need looking after.
function machines(replicas, { sites = [] }, leftOut) {
  const dark = new Set(sites.filter(isDark).map(({ site }) => site));
  const line = ({ name, site, lone, revoked, version, silent_s: ago, lag, tentative, waited_s: waited, problems = [] }) => {
    const silent = ago > SILENT_S || dark.has(site);
    if (revoked) return row(false, name, site, version, `${duration(ago)} ago`, '', '', 'Revoked');
    if (!version) return row(silent, name, site, 'unknown', `${duration(ago)} ago`, 'unknown', 'unknown', '');
    return row(problems.length > 0, name, site, version, silent ? `${lone ? '' : '! '}${duration(ago)} ago` : 'In touch', count(lag, 'commit'),
      count(tentative, 'update') + (tentative > 0 && waited > WAITED_S ? `, for ${duration(waited)}` : ''), problems.map(({ text }) => `! ${text}`).join('; '));
  };
  const worries = replicas.filter((r) => r.problems);
  return [
    h('h3', {}, `${count(replicas.length + leftOut, 'machine')}${worries.length ? `, ${leftOut && worries.length >= LONE_SHOWN ? 'at least ' : ''}${worries.length} to look after` : ''}`),
    table(['Machine', 'Site', 'Release', 'Last contact', 'Behind by', 'Waiting there', 'Problems'], [...worries, ...replicas.filter((r) => !r.problems)].map(line)),
    leftOut ? h('p', { class: 'quiet' }, `This leaves out ${count(leftOut, 'lone replica')}. To see one, type a part of its name above.`) : [],
  ];
}

async function load() {
  const status = await get('/v1/status');
  const narrow = status.lone && { lone_limit: LONE_SHOWN, find: $('#site-find').value.trim() };
  return { status, ...(status.role === 'voter' && await get('/v1/replicas', narrow)) };
}

function draw({ status, replicas, left_out: leftOut = 0 }) {
  $('#site-find').parentElement.hidden = !status.lone;
  const content = h('div', {},
    h('h3', {}, status.primary ? `The primary is ${status.primary}` : 'No primary is in reach'),
    h('p', { class: 'quiet' }, status.stalled ? 'Nothing becomes final here. Bookings are kept, and stay tentative.' : 'It is the server that makes bookings final.'),
    status.stalled && h('details', {}, h('summary', {}, 'For an operator'), h('p', {}, `${status.stalled.replace(/\.$/, '')}.`)),
    replicas ? office(status) : camp(status),
    group(status),
    replicas && machines(replicas, status, leftOut));
  fill($('#site-table'), content.textContent, content);
}

export const refreshSites = latest(load, draw, excuse($('#site-table')));

$('#site-find').addEventListener('input', () => refreshSites());
