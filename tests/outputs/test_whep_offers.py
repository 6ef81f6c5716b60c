"""A WebRTC listener can only listen."""

import asyncio
import re
import socket

import pytest
from aiortc import AudioStreamTrack, RTCConfiguration, RTCPeerConnection, VideoStreamTrack

from micmesh.common import InputError
from micmesh.outputs import webrtc


async def offer(*media: str) -> str:
    """It would send and receive each of them."""
    peer = RTCPeerConnection(RTCConfiguration(iceServers=[]))
    for kind in media:
        if kind == "data":
            peer.createDataChannel("more")
        else:
            peer.addTrack(AudioStreamTrack() if kind == "audio" else VideoStreamTrack())
    sdp = (await peer.createOffer()).sdp
    await peer.close()
    return sdp


async def directions_in_the_answer(*media: str) -> list[str]:
    async with webrtc.session(await offer(*media), "127.0.0.1", asyncio.Queue()) as (answer, _):
        return re.findall(r"^a=(sendonly|sendrecv|recvonly|inactive)", answer, re.MULTILINE)


def test_an_offer_to_send_gets_an_answer_that_receives_nothing() -> None:
    assert asyncio.run(directions_in_the_answer("video", "audio", "audio")) == ["inactive", "sendonly", "inactive"]


@pytest.mark.parametrize("media", [("audio", "data"), ("audio",) * 5], ids=["a data channel", "many media"])
def test_an_offer_with_other_ways_in_is_refused(media: tuple[str, ...]) -> None:
    with pytest.raises(InputError, match="cannot answer"):
        asyncio.run(directions_in_the_answer(*media))


def test_datagrams_that_come_before_the_handshake_do_not_pile_up() -> None:
    async def story() -> int:
        peer = RTCPeerConnection(RTCConfiguration(iceServers=[]))
        await webrtc._answer(peer, await offer("audio"), "127.0.0.1", webrtc._Track(asyncio.Queue()))
        connection = peer.getTransceivers()[0].receiver.transport.transport._connection
        for _ in range(10_000):
            connection.data_received(bytes(1200), 1)
        kept = connection._queue.qsize()
        await peer.close()
        return kept

    assert asyncio.run(story()) < 100


@pytest.mark.parametrize(("before", "after"), [("\r\n", "\r\n"), ("\r\n", ""), ("\r", "\r\n"), ("\x1c", "\r\n")])
def test_no_offer_makes_this_host_probe_an_address(before: str, after: str) -> None:
    async def story(port: int) -> None:
        sdp = (await offer("audio")).rstrip() + f"{before}a=candidate:1 1 udp 1 127.0.0.1 {port} typ host{after}"
        async with webrtc.session(sdp, "127.0.0.1", asyncio.Queue()):
            await asyncio.sleep(0.5)

    with socket.socket(type=socket.SOCK_DGRAM) as bystander:
        bystander.bind(("127.0.0.1", 0))
        asyncio.run(story(bystander.getsockname()[1]))
        with pytest.raises(BlockingIOError):
            bystander.recv(1, socket.MSG_DONTWAIT)


@pytest.mark.parametrize("line", ["a=rtpmap:97 VP8/90000", "a=mid:1"])
def test_an_offer_that_would_hold_up_every_listener_for_seconds_is_refused(line: str) -> None:
    async def story() -> None:
        sdp = (await offer("audio", "video")).replace(line, "\r\n".join([line] * 400))
        async with webrtc.session(sdp, "127.0.0.1", asyncio.Queue()):
            pass

    with pytest.raises(InputError, match="more than"):
        asyncio.run(story())


def test_an_offer_that_bundles_a_medium_which_it_lacks_is_refused() -> None:
    async def story() -> None:
        sdp = (await offer("audio", "video")).replace("BUNDLE 0 1", "BUNDLE 7 1")
        async with webrtc.session(sdp, "127.0.0.1", asyncio.Queue()):
            pass

    with pytest.raises(InputError, match="bundles"):
        asyncio.run(story())
