# CN6: The manual's GStreamer receiver swaps channels

State: open

Found by: a tester of the clients, on real processes

**How it showed.** Channels 5, 6, 7 and 8 came out on outputs 7, 8, 5 and 6. Five channels gave 1 2 4 5 3, and six gave 1 2 5 6 3 4. With seven the pipeline did not start. ffmpeg has the right order.

**Cause.** GStreamer 1.22's `rtpL24depay` takes 5, 6 or 8 channels for a surround layout, and reorders them. `channel-order=SMPTE2110.(U08)` changed nothing. The project's test had sound only on channels 1 and 2.

**Left to try.** Change the manual's command, or send fewer channels in a stream. Test each channel, for each count, through each receiver.

**Test.** `tests/proxy/test_open_bugs_of_outputs.py::test_the_manuals_gstreamer_receiver_keeps_the_order_of_the_channels` is an expected failure.
