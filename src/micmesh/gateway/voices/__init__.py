"""Identity by voice: the gateway listens to its streams, and tells the coordinator which have the wrong talker."""
