# O100: The README's client did not run after a plain install

State: fixed

Found by: a developer, who followed the README in a fresh clone.

**How it showed.** After `pip install .`, `from micmesh.client import Client` ended in `ModuleNotFoundError: No module named 'aiohttp'`. The README named no extra.

**Cause.** Only the extras `captions` and `gateway` brought aiohttp.

**Fix.** Every install brings it.

**Test.** `tests/client/test_plain_install.py`.

**Cost.** A node installs aiohttp, which it never imports.
