"""The parts of `mesh.timekeeper`: a source sends beacons, and each follower fits them and steers its clock."""
