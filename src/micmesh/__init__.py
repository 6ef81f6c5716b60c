"""Turns a room of scattered wireless microphones into one clean live stream per talker."""

import os

# A venue is a thousand small processes: a pool of BLAS threads in each would only fight the others.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("OMP_NUM_THREADS", "1")

__version__ = "0.3.0.dev0"
