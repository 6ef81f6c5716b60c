# U70: A phone sent the whole room onto the network

State: fixed

Found by: reading the host's code.

**How it showed.** A host keeps its room's datagrams to itself while all stations are its own. It took a phone's node for another machine's, and so began to multicast on the network that the phones need. The harm to real Wi-Fi was not measured.

**Cause.** It looked for its own keys only in the folders of sound cards.

**Fix.** It looks in every node's folder.

**Test.** `tests/phones/test_found.py::test_only_another_machines_node_sends_a_room_of_phones_onto_the_network`.

**Cost.** None is known.
