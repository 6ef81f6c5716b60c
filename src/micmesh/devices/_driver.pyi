from micmesh.protocol.station import Input, Routine

def follow(
    routine: Routine, wiring: tuple[object, ...], due_s: float, patient_until_s: float, /
) -> tuple[float, list[Input]]:
    """Sleeps and steps until the station itself must be stepped. Returns when that was due, and any unused inputs."""
