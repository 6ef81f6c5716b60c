"""One WebRTC session that sends a source, as WHEP's offer and answer set it up."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

import aioice.ice
import av
from aiortc import MediaStreamTrack, RTCConfiguration, RTCPeerConnection, RTCSessionDescription

from micmesh.common import InputError, Samples
from micmesh.outputs.ogg import audio_frame

_CONNECT_WITHIN_S = 20.0
_CANDIDATES = "a=candidate", "a=end-of-candidates"
# Lines of an offer, by how they begin. A medium may take a socket, and aiortc's work grows with the others' squares.
_MOST_LINES = {"": 512, "m=": 4, "a=mid": 4, "a=group": 4, "a=rtpmap": 96, "a=rtcp-fb:*": 16}
_MOST_WORDS = 128  # of a line
_MOST_UNREAD_DATAGRAMS = 64
_gathering = asyncio.Lock()


class _Track(MediaStreamTrack):
    kind = "audio"

    def __init__(self, blocks: asyncio.Queue[Samples]) -> None:
        super().__init__()
        self._blocks = blocks
        self._samples = 0

    async def recv(self) -> av.AudioFrame:
        while not self._samples and self._blocks.qsize() > 1:  # what piled up during the handshake would only be delay
            self._blocks.get_nowait()
        frame = audio_frame(await self._blocks.get(), self._samples)
        self._samples += frame.samples
        return frame


@contextlib.asynccontextmanager
async def session(offer: str, address: str, blocks: asyncio.Queue[Samples]) -> AsyncIterator[tuple[str, asyncio.Event]]:
    """The answer, and an event that is set when the peer has gone. The media leave from `address`.

    The peer's candidates are dropped, so that nobody can have this host probe an address: it answers whoever knocks
    with the session's password.
    """
    peer, ended = RTCPeerConnection(RTCConfiguration(iceServers=[])), asyncio.Event()
    timeout = asyncio.get_running_loop().call_later(_CONNECT_WITHIN_S, ended.set)

    def on_change() -> None:
        if peer.connectionState == "connected":
            timeout.cancel()
        elif peer.connectionState in ("failed", "closed"):
            ended.set()

    peer.add_listener("connectionstatechange", on_change)
    try:
        yield await _answer(peer, offer, address, _Track(blocks)), ended
    finally:
        timeout.cancel()
        await asyncio.shield(peer.close())


def _checked(offer: str) -> str:
    """Without its candidates. It is split into lines as aiortc splits it, so that none can hide."""
    lines = [line for line in offer.splitlines() if not line.startswith(_CANDIDATES)]
    for start, most in _MOST_LINES.items():
        if sum(line.startswith(start) for line in lines) > most:
            raise ValueError(f"it has more than {most} lines {start}".strip())
    if any(len(line.split()) > _MOST_WORDS for line in lines):
        raise ValueError(f"a line has more than {_MOST_WORDS} words")
    named = {line.partition(":")[2] for line in lines if line.startswith("a=mid:")}
    if not named.issuperset(word for line in lines if line.startswith("a=group:") for word in line.split()[1:]):
        raise ValueError("it bundles a medium that it lacks")
    return "\r\n".join([*lines, ""])


def _take_nothing_in(peer: RTCPeerConnection) -> None:
    """A listener only listens. Left alone, aiortc decodes and keeps all that its peer sends."""
    if peer.sctp:
        raise ValueError("it asks for a data channel")
    for transceiver in peer.getTransceivers():
        transceiver.direction = "inactive"
        _bound_the_queue(transceiver.receiver.transport.transport._connection)


def _bound_the_queue(connection: aioice.Connection) -> None:
    """Nothing reads it until the handshake has got that far, which a peer can put off."""
    enqueue = connection.data_received

    def data_received(data: bytes, component: int) -> None:
        if connection._queue.qsize() < _MOST_UNREAD_DATAGRAMS:
            enqueue(data, component)

    connection.data_received = data_received  # type: ignore[method-assign]


async def _answer(peer: RTCPeerConnection, offer: str, address: str, track: _Track) -> str:
    try:
        await peer.setRemoteDescription(RTCSessionDescription(_checked(offer), "offer"))
        if not any(transceiver.kind == "audio" for transceiver in peer.getTransceivers()):
            raise ValueError("it asks for no audio")
        _take_nothing_in(peer)
        peer.addTrack(track)
        async with _gathering:  # aioice has no setting for the address, and would never choose loopback
            aioice.ice.get_host_addresses = lambda use_ipv4, use_ipv6: [address]
            await peer.setLocalDescription()
    except Exception as error:  # aiortc's parser raises whatever it stumbles on
        raise InputError(f"cannot answer this SDP offer: {error or 'it is malformed'}") from None
    return peer.localDescription.sdp
