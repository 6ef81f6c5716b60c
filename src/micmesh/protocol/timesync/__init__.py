"""Clock synchronisation: a time master sends beacons, and each follower fits them and slews its own clock."""
