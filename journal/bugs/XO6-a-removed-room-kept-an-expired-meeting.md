# XO6: A removed room's gateway and nodes kept its expired meeting

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** A meeting was closed and saved, and its room was taken out of `--rooms-file` within three minutes. It expired on the servers. 423 s after the close the nodes still had all 263 frames, and the gateway had its journal and the sealed title, in 2 of 2 runs.

**Cause.** The removal cut the gateway off from the proxy and the archive at once, and only a proxy writes an expiry. Keepers release a frame only on an answer that the archive gives three minutes after it was saved, in case the archive has lost it since.

**Fix.** A proxy remembers each room's last gateways, and goes on sending them the documents that destroy sound. It takes nothing from their answers, so a removal still shuts a stolen gateway out.
Releasing without the archive's answer would have weakened saving in every outage, and left the title.

**Cost.** A new file, `gateways.json`. While a removed room's gateway is off and has something to learn, each proxy tries its address every 10 s, with that room's secret. A proxy that has lost its folder, or never served the room, knows no address.

**Test.** `tests/proxy/test_rooms_file.py::test_a_removed_rooms_gateway_is_told_of_an_expiry_and_is_not_believed`
