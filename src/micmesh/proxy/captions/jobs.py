"""A recogniser's job, and its process. That is a child of the proxy, or of a captioner on any machine."""

from collections.abc import Callable

import msgspec
from msgspec import Struct

from micmesh import vital
from micmesh.children import child
from micmesh.client.lines import Vocabulary
from micmesh.proxy import programs
from micmesh.proxy.transcripts.lines import Read

JOB = "MICMESH_CAPTION_JOB"  # in the environment, where `ps` does not show a meeting's word list
TROUBLE = b"micmesh: trouble:"  # begins a line that has a sentence for the staff, or none once all is well
_LOADS_WITHIN_S = 300.0  # or says that it is still at it
_STUCK_S = 15.0


class Job(Struct, frozen=True):
    room: str
    token: str  # for that room's sound
    vocabulary: Vocabulary
    read: Read | None  # if it is to go on from earlier runs. Otherwise it begins at the present.


async def recognise(url: str, recogniser: str | None, niceness: int, job: Job, take: Callable[[bytes], None]) -> str:
    """Passes on each line of its output, of which an empty one is a heartbeat. Returns why it has failed, if it has."""
    options = ["--json", "--supervised", *(["--recogniser", recogniser] if recogniser else [])]
    command = [*programs.MICMESH, "captions", "--url", url, *options, "--", job.room]
    secrets = {"MICMESH_TOKEN": job.token, JOB: msgspec.json.encode(job).decode()}
    try:
        async with child(command, secrets, niceness) as process:
            assert process.stdout is not None
            watchdog, has_loaded = programs.Watchdog(process, _LOADS_WITHIN_S), False
            async with vital.alongside(watchdog.run()):
                async for line in process.stdout:
                    has_loaded |= line == b"\n"
                    if line == b"\n" or (line.startswith(TROUBLE) and not has_loaded):
                        watchdog.allow(_STUCK_S if has_loaded else _LOADS_WITHIN_S)
                    take(line.strip())
            return f"exit status {status}" if (status := await process.wait()) else ""
    except (OSError, ValueError) as error:  # it cannot be started, or has printed an endless line
        return str(error)
