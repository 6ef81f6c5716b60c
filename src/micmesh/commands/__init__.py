"""One module a command. Each has a docstring for `--help`, `add_arguments(parser)` and `run(arguments) -> int`."""

import os

# A venue is a thousand small processes: a pool of BLAS threads in each would only fight the others.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("OMP_NUM_THREADS", "1")
