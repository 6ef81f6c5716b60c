"""Standard outputs for an AV desk: Ogg/Opus over HTTP, WebRTC and RTP. All are ordinary clients of the live API."""
