# ruff: noqa
"""usage: transcribe.py VOICES OUT: the LibriSpeech readers, with the recogniser's reading of each dry file as its text."""

import sys, shutil, soundfile
from multiprocessing import Pool
from lib import *


def one(r):
    shutil.copytree(Path(sys.argv[1]) / r, to := Path(sys.argv[2]) / r, copy_function=shutil.copyfile)
    for ch in to.iterdir():
        ch.chmod(0o755)
        (ch / f"{r}-{ch.name}.trans.txt").write_text(
            "".join(f"{f.stem} {asr(soundfile.read(f, dtype='f4')[0]).upper()}\n" for f in sorted(ch.glob("*.ogg")))
        )


Pool(4).map(one, [l.split()[0] for l in open(Path(sys.argv[1]) / "READERS.tsv") if "librispeech" in l])
