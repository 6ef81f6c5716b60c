"""The channels of a decoded file, each with the reason not to use it, if it has one by itself."""

from dataclasses import dataclass, field

from micmesh.dsp.primitives.units import RATE_HZ
from micmesh.offline.files import Decoded, Stream
from micmesh.offline.recording import Recording
from micmesh.offline.takes import is_steady

_LEAST_TRACK_S = 2


@dataclass(eq=False)
class Track:
    """One channel of a file, or a file that has none, and what became of it."""

    file: str
    name: str
    channel: int = 0
    stream: Stream | None = None
    recording: Recording | None = None
    clock: int = 0  # tracks of one stream that differ in this are not in step
    left_out: str = ""  # why
    remarks: list[str] = field(default_factory=list)
    rows: list[int] = field(default_factory=list)  # its clips, which are also the programme's recordings

    @property
    def length(self) -> int:
        return len(self.recording or self.stream.channels[0]) if self.stream else 0


def tracks_in(decoded: Decoded, name: str) -> list[Track]:
    tracks = []
    # Damage makes scraps of other forms.
    streams = [it for it in decoded.streams.values() if len(it.channels[0]) >= _LEAST_TRACK_S * RATE_HZ]
    if not streams:
        problem = f"it holds under {_LEAST_TRACK_S} s of sound"
        return [Track(name, name, left_out=f"no sound can be read ({decoded.problem})" if decoded.problem else problem)]
    for number, stream in enumerate(streams, 1):
        remarks = [f"damaged in {decoded.failures} place(s)"] * bool(decoded.failures)
        remarks += [f"gaps of {stream.missing_s:.2f} s in its time stamps"] * bool(stream.missing_s)
        remarks += [f"the rest cannot be read ({decoded.problem})"] * bool(decoded.problem)
        for channel, samples in enumerate(stream.channels, 1):
            label = (
                name + f", stream {number}" * (len(streams) > 1) + f", channel {channel}" * (stream.form.channels > 1)
            )
            tracks.append(track := Track(name, label, channel, stream, remarks=[*remarks]))
            if not (recording := Recording.of(label, samples)):
                track.left_out = "it is silent"
            elif is_steady(recording):
                track.left_out = "it has only a steady noise, as a dead input has"
            else:
                for hole in stream.holes:
                    recording = recording.without(hole.start, hole.stop)
                track.recording = recording
    return tracks
