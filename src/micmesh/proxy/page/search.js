// Finds words in a text, in any order, and whatever their capitals and accents.

import { element } from "./parts.js";

const ACCENTS = /[\u0300-\u036f\u0591-\u05bd\u05bf\u05c1\u05c2\u05c7\u0640\u064b-\u065f\u0670]/g;
const PLAIN = { ł: "l", ø: "o", đ: "d", ħ: "h", ŧ: "t", ð: "d", æ: "ae", œ: "oe", ς: "σ", "’": "'" };
const folded = (text) => text.normalize("NFKD").toUpperCase().toLowerCase().replace(ACCENTS, "").replace(/[^ -~]/g, (it) => PLAIN[it] ?? it);

export const wordsOf = (query) => folded(query).split(/[\s"“”„«»]+/).filter(Boolean);

export const hasAll = (text, words) => words.every((word) => folded(text).includes(word));

// The text in pieces, with each of the words in a <mark>.
export function marked(text, words) {
  if (!words.length) return [text];
  const letters = text.match(/\P{M}\p{M}*|\p{M}+/gu) ?? [];
  const [plain, isHit] = [letters.map(folded), letters.map(() => false)];
  const [whole, letterAt] = [plain.join(""), plain.flatMap((it, index) => Array(it.length).fill(index))];
  for (const word of words) {
    for (let at = whole.indexOf(word); at >= 0; at = whole.indexOf(word, at + 1)) {
      isHit.fill(true, letterAt[at], letterAt[at + word.length - 1] + 1);
    }
  }
  const starts = [...isHit.keys()].filter((index) => isHit[index] !== isHit[index - 1]);
  return starts.map((start, index) => {
    const piece = letters.slice(start, starts[index + 1]).join("");
    return isHit[start] ? element("mark", piece) : piece;
  });
}
