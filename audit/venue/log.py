"""The files in which each client writes what it sends and gets."""

import json
from pathlib import Path

from audit.clock import now


class Log:
    def __init__(self, folder: Path, name: str) -> None:
        self.file = (folder / f"{name}.jsonl").open("a", buffering=1)

    def note(self, type: str, **fields: object) -> None:
        self.file.write(json.dumps({"type": type, **fields, "received_at": now()}) + "\n")
