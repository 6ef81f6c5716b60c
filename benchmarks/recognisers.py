"""Captions of real speech in other languages, and of sounds with no speech. There is no room: each is one stream.

    python -m benchmarks.recognisers --prompts / --languages es fr it ru
    python -m benchmarks.recognisers --noises DIR/applause DIR/music

The speech is Asterisk's telephone prompts, each language by one voice artist. Install or unpack Debian's
asterisk-core-sounds-CODE and asterisk-core-sounds-CODE-g722. The captioner must choose among six languages.
"""

import argparse
import gzip
import random
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from meeteval.wer.wer.siso import siso_word_error_rate

from micmesh.client.asr import Passes, load_recogniser
from micmesh.client.captioner import Captioner
from micmesh.client.lines import Caption, Vocabulary
from micmesh.common import RATE_HZ, Samples
from micmesh.lab.check.words import plain
from tests.speech import frames_of

_VOCABULARY = Vocabulary(("de", "en", "es", "fr", "it", "ru"))
_PROMPTS = 30


def decoded(file: Path) -> Samples:
    command = ["ffmpeg", "-nostdin", "-i", str(file), "-ac", "1", "-ar", str(RATE_HZ), "-f", "f32le", "-"]
    return np.frombuffer(subprocess.run(command, capture_output=True, check=True).stdout, np.float32)


def captions(sound: Samples, passes: Passes, vocabulary: Vocabulary, *, drafts: bool) -> Iterator[Caption]:
    """Those that have words."""
    captioner = Captioner(vocabulary=lambda: vocabulary)
    for frame in [*frames_of("1", 0.01 * sound / sound.std()), None]:
        captioner.receive(frame) if frame else captioner.close()
        while task := captioner.next_task() if drafts else captioner.next_final():
            yield from (it for it in captioner.done(task, task.heard_by(passes)) if isinstance(it, Caption) and it.text)


def prompts(root: Path, language: str) -> list[tuple[Path, str]]:
    """Of 6 to 30 words, with no digits or stage directions."""
    (sounds,) = root.glob(f"usr/share/asterisk/sounds/{language}_*_*_*")
    script = root / f"usr/share/doc/asterisk-core-sounds-{language}/core-sounds-{language}.txt.gz"
    lines = re.findall(r"^([\w-]+): ([^\d\[(<*#\n]+)$", gzip.decompress(script.read_bytes()).decode(), re.MULTILINE)
    usable = [(sounds / f"{name}.g722", text) for name, text in lines if 6 <= len(text.split()) <= 30]
    return random.Random(0).sample([it for it in usable if it[0].exists()], _PROMPTS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--prompts", type=Path, default=Path("/"))
    parser.add_argument("--languages", nargs="*", default=[])
    parser.add_argument("--noises", nargs="*", type=Path, default=[])
    parser.add_argument("--recogniser")
    arguments = parser.parse_args()
    passes = load_recogniser(arguments.recogniser)
    for language in arguments.languages:
        files, texts = zip(*prompts(arguments.prompts, language), strict=True)
        sound = np.concatenate([np.pad(decoded(it), (0, RATE_HZ)) for it in files])
        lines = list(captions(sound, passes, _VOCABULARY, drafts=False))
        found = siso_word_error_rate(plain(" ".join(texts)), plain(" ".join(it.text for it in lines)))
        print(*(f"  {it.language} {it.text}" for it in lines), sep="\n")
        right = sum(it.language == language for it in lines)
        print(f"{language}: {found.error_rate:.1%} of {found.length} words wrong; {right} of {len(lines)} lines in it")
    for folder in arguments.noises:
        files = sorted(folder.glob("*.ogg"))
        worded = [it.name for it in files if any(captions(decoded(it), passes, Vocabulary(), drafts=True))]
        print(f"{folder.name}: words in {len(worded)} of {len(files)}", *worded)


if __name__ == "__main__":
    main()
