from micmesh.protocol.link import Heard, Link
from micmesh.protocol.station import Arrival

def open_routine(link: Link, arrival: Arrival) -> Heard | None: ...
