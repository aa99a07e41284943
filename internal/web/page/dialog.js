// Dialogs. The browser keeps the focus inside one, closes it on Escape, and gives the focus back.
import { button, field, h, say } from './dom.js';

let opened = 0;

// show opens a dialog. content is given a function that closes it.
export function show(title, content) {
  const id = `dialog-${++opened}`;
  const dialog = h('dialog', { 'aria-labelledby': id, onclose: () => dialog.remove() },
    h('h2', { id }, title), content(() => dialog.close()));
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

// pick resolves to one of some answers, or to false if the user goes back. The focus starts there, since that does nothing.
export const pick = (title, content, answers, back = 'Go back') => new Promise((resolve) => {
  dispatchEvent(new Event('asking'));
  const give = (answer) => () => {
    dialog.close();
    resolve(answer); // the event `close` may wait while the tab is hidden, and the outbox must not
  };
  const dialog = show(title, () => [
    h('div', {}, content),
    h('div', { class: 'row' }, answers.map((answer, i) => button(answer, give(answer), { class: i === 0 && 'primary' })), button(back, give(false), { autofocus: true })),
  ]);
  dialog.addEventListener('close', () => resolve(false));
});

// ask resolves to whether the user agreed.
/** @type {(title: string, content: unknown, yes: string, no?: string) => Promise<boolean>} */
export const ask = async (title, content, yes, no) => Boolean(await pick(title, content, [yes], no));

// askWhy is ask with room for a reason. It resolves to the note of a write, or to false.
export async function askWhy(title, content, yes, no) {
  const why = field('Why (optional, for the record)', { name: 'reason', maxlength: 300, autocomplete: 'off' });
  return await ask(title, [content, why], yes, no) && { note: why.lastChild.value.trim() || undefined };
}

// showForm stays open if send throws, and then says why; also if send returns false.
export const showForm = (title, fields, verb, send) => show(title, (close) => {
  const problem = h('p', { class: 'problem', role: 'alert' });
  const submit = h('button', { class: 'primary' }, verb);
  async function onsubmit(event) {
    event.preventDefault();
    if (submit.ariaDisabled) return;
    submit.ariaDisabled = 'true';
    await send(event.target.elements).then((done) => done === false || close(), (error) => say(problem, error.message));
    submit.ariaDisabled = null;
  }
  return h('form', { onsubmit }, fields, problem, h('div', { class: 'row' }, submit, button('Go back', close)));
});
