"""Runs at the start of each Python that a test gives simulated cards."""

import os
from pathlib import Path

from micmesh.devices import cards

cards._SYSFS = Path(os.environ["CARDS"], "sys/class/sound")
os.setpriority = lambda *_: None  # a program that gave way to others would get no time at all on a busy machine
