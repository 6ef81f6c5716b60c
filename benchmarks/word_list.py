"""What a word list does to rightly heard words: `python -m benchmarks.word_list SPEECH [RECOGNISER]`.

Each utterance is read once. Its words are then respelt from the 200 first names and acronyms of names.txt, less any
that it has, and from a list of its own rare words.
"""

import sys
from collections import Counter
from dataclasses import replace
from pathlib import Path

import soundfile
from meeteval.wer import siso_word_error_rate

from micmesh.client.asr import load_recogniser
from micmesh.client.asr.engine import Request, bare


def main(speech: str, recogniser: str = "") -> None:
    passes, counts = load_recogniser(recogniser), Counter[str]()
    names = Path(__file__).with_name("names.txt").read_text().split()
    for texts in sorted(Path(speech).glob("*/*/*.trans.txt")):
        for id, *words in map(str.split, texts.read_text().splitlines()):
            request = Request(soundfile.read(next(texts.parent.glob(f"{id}.*")), dtype="float32")[0])
            said, reading = [*map(bare, words)], passes.final(request)
            lists = {
                "no list": (),
                "absent names": tuple(it for it in names if bare(it) not in said),
                "its rare words": tuple(it for it in said if not passes.is_common(it)),
            }
            counts["words"] += len(said)
            for kind, listed in lists.items():
                heard = replace(passes, final=lambda _, reading=reading: reading).hear(request, listed).reading
                counts[kind] += siso_word_error_rate(
                    " ".join(said), " ".join(bare(it.text) for it in heard.words)
                ).errors
    print(f"Errors in {counts.pop('words')} words:", dict(counts))


if __name__ == "__main__":
    main(*sys.argv[1:])
