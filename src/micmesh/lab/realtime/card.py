"""A lab microphone as the sound card of a real process."""

from micmesh.devices.protocols import Microphone
from micmesh.lab.emulation.equipment import SOUND_BUFFER
from micmesh.lab.emulation.microphone import LabMicrophone
from micmesh.lab.realtime._devices import PagedCard
from micmesh.protocol.station import Capture

_AHEAD = 32_768  # samples, which take about 0.2 ms to make


def card_for(microphone: LabMicrophone) -> Microphone:
    return PagedCard(microphone.read, microphone.first_sample, microphone.end_sample, SOUND_BUFFER, _AHEAD, Capture)
