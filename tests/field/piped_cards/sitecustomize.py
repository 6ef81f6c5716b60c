"""No program that a test starts gives way to others: on a busy machine it would get no time at all."""

import os

os.setpriority = lambda *_: None
