"""A transcript of the talkers' files that `micmesh separate` has written, made as a meeting's is."""

import heapq
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import soundfile

from micmesh.archive.deliverable.subtitles import as_text, utterances_of
from micmesh.archive.deliverable.texts import write_texts
from micmesh.client.lines import Vocabulary
from micmesh.client.transcript import Transcript
from micmesh.common import InputError
from micmesh.dsp.primitives.units import BLOCK, SLOT_S
from micmesh.events import Frame


class Transcription:
    def __init__(self, recogniser: str | None, vocabulary: Vocabulary) -> None:
        """Raises InputError if the recogniser cannot be had, so make it before the long work."""
        self._transcript = Transcript(recogniser, vocabulary=vocabulary)

    def write(self, files: Sequence[Path], title: str, folder: Path, advance: Callable[[float], object]) -> None:
        """The files are in step, and the first is Talker 1's. `advance` gets each share of the work as it is done."""
        share = 1 / sum(it.stat().st_size / (2 * BLOCK) + 1 for it in files)
        streams = (_frames(str(number), file) for number, file in enumerate(files, 1))
        for frame in heapq.merge(*streams, key=lambda it: it.seq):
            self._transcript.receive(frame)
            advance(share)
        self._transcript.close()
        utterances = utterances_of(self._transcript.lines, 0, "Talker {}".format)
        (folder / "transcript.txt").write_text(as_text(utterances), "utf-8")
        write_texts(folder, title, ["Times count from the start of the talkers' files."], utterances)
        if self._transcript.unread:
            raise InputError(f"the talkers' files are whole, but the transcript lacks words: {self._transcript.unread}")


def _frames(stream: str, path: Path) -> Iterator[Frame]:
    with path.open("rb") as file:
        for seq, block in enumerate(soundfile.blocks(file, BLOCK, dtype="int16", fill_value=0)):
            at, audio = seq * SLOT_S, block.tobytes() if block.any() else b""
            yield Frame("", stream, seq, 0, (), (), 0, False, False, BLOCK, "", at, at, audio)
