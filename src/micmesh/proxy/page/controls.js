// How every staff page takes input, and redraws without disturbing it.
//
// - A list is redrawn only by `showList`, and a form is hidden only by `hideUnlessInUse`. Neither takes a field that
//   is being typed in.
// - A control acts only through `on`, so once for a double click, and its failure is shown.
// - A question is asked only by `askPerson`. The browser's own would stop the page, with an old "Muted" on it.

import { element, fromTemplate, notify } from "./parts.js";

const RETRY_MS = 1000;

const isInUse = (part) => part.matches(":has(input:focus, [data-unsaved])");

export function hideUnlessInUse(part, isHidden) {
  part.hidden = isHidden && !isInUse(part);
}

// Gives `list` a row for each of `items`, a Map. A key keeps the row that `make` has made for it, and `show` brings
// that up to date. Each row has its `key` and its latest `item`. One that is in use stays, even if its item has gone.
export function showList(list, items, make, show = () => {}) {
  const before = new Map([...list.children].map((row) => [row.key, row]));
  const rows = [...items].map(([key, item]) => {
    const row = Object.assign(before.get(key) ?? make(item), { key, item });
    show(row, item);
    return row;
  });
  [...before.values()].forEach((row, place) => {
    if (!items.has(row.key)) isInUse(row) ? rows.splice(place, 0, row) : row.remove();
  });
  // A row that is moved loses the focus, so the others go around that one.
  rows.reduceRight((next, row) => {
    const isInPlace = row.parentNode === list && row.nextElementSibling === next;
    if (!isInPlace && !row.contains(document.activeElement)) list.insertBefore(row, next);
    return row;
  }, null);
}

export const keyed = (items, keyOf) => new Map(items.map((item) => [keyOf(item), item]));

// A form acts when it is submitted, and anything else when it is clicked. It does nothing more until `action` is over.
export function on(control, action) {
  const isForm = control instanceof HTMLFormElement;
  control.addEventListener(isForm ? "submit" : "click", async (event) => {
    event.preventDefault();
    if (control.ariaBusy) return;
    control.ariaBusy = true;
    try {
      await action();
    } catch (error) {
      notify(error.message);
    } finally {
      control.ariaBusy = null;
    }
  });
}

// The second half of a double click may land on whatever the first has put there.
addEventListener(
  "click",
  (event) => {
    if (event.detail < 2 || !event.target.closest("button:not([aria-pressed], [data-do=mute])")) return;
    event.preventDefault();
    event.stopPropagation();
  },
  true,
);

// Gives the dialog's form once the person has pressed `yes`, or else null. `fields` go below the question.
export function askPerson(question, yes, ...fields) {
  const dialog = document.body.appendChild(fromTemplate("question").firstElementChild);
  const [form, cancel, agree] = dialog.querySelectorAll("form, button");
  dialog.ariaLabel = agree.textContent = yes;
  form.prepend(element("p", question), ...fields);
  agree.classList.toggle("danger", !form.querySelector(".field")); // such a form can be filled in again
  cancel.onclick = () => dialog.close();
  dialog.showModal();
  (form.querySelector("input, select, textarea") ?? cancel).focus();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      dialog.remove();
      resolve(dialog.returnValue === "yes" ? form : null);
    };
  });
}

// Gives the value of the Option that the person has chosen and confirmed, if any.
export async function askToChoose(question, yes, label, options) {
  const [field, menu] = [element("label", label), Object.assign(element("select"), { required: true })];
  menu.append(new Option("Choose…", ""), ...options);
  field.append(menu);
  return (await askPerson(question, yes, field)) && menu.value;
}

// A field whose text the server keeps. It is saved by Enter or by leaving, and Escape takes back what was typed.
// What was typed stays until the server has taken or refused it, and is sent again while there is no answer.
export class SavedField {
  #input; #save; #kept = ""; #isDue = false; #isSending = false;

  constructor(input, save) {
    [this.#input, this.#save] = [input, save];
    input.addEventListener("input", () => input.toggleAttribute("data-unsaved", true));
    input.addEventListener("blur", () => this.#commit());
    input.addEventListener("keydown", ({ key, isComposing }) => {
      if (key === "Enter" && !isComposing) this.#commit();
      if (key === "Escape" && !isComposing) this.#settle(this.#kept);
    });
  }

  show(kept) {
    // The server trims a name, which must not take the space that someone has just typed.
    const isNews = kept !== this.#kept || document.activeElement !== this.#input;
    this.#kept = kept;
    if (isNews && !this.#input.hasAttribute("data-unsaved") && this.#input.value !== kept) this.#input.value = kept;
  }

  #settle(text) {
    if (this.#input.value !== text) this.#input.value = text;
    this.#input.removeAttribute("data-unsaved");
    [this.#input.ariaInvalid, this.#isDue] = [null, false];
  }

  async #commit() {
    this.#isDue = this.#input.hasAttribute("data-unsaved");
    if (this.#isSending) return;
    this.#isSending = true;
    while (this.#isDue) await this.#send(this.#input.value);
    this.#isSending = false;
  }

  async #send(text) {
    this.#isDue = false;
    try {
      await this.#save(text);
      if (this.#input.value === text) this.#settle(text);
    } catch (error) {
      if (error.status && error.status !== 429 && error.status < 500) {
        notify(error.message);
        if (this.#input.value === text) this.#settle(this.#kept);
        return;
      }
      if (!this.#input.ariaInvalid) notify(`“${text}” is not saved yet. Trying again.`);
      this.#input.ariaInvalid = true;
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
      this.#isDue ||= this.#input.value === text && this.#input.hasAttribute("data-unsaved");
    }
  }
}

addEventListener("beforeunload", (event) => document.querySelector("[data-unsaved]") && event.preventDefault());
