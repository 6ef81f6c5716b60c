# QL6: A proxy sent sound to a recogniser on another machine without TLS

State: fixed

Found by: a tester of the clients and connectors.

**How it showed.** With `--recogniser http://OTHER-MACHINE/v1` and no `--no-tls`, the proxy started, and posted a WAV and the recogniser's key in plain text.

**Cause.** The proxy checked the addresses of its gateways and its archive, but not that one. `captioner` checked none.

**Fix.** Both refuse that address, whether it is the option's or `MICMESH_RECOGNISER`'s. `captioner` takes `--no-tls` too.

**Cost.** A venue with such a recogniser must give it TLS, or add `--no-tls`.

**What is left.** `captions`, `separate` and `archive export` are clients, and use the address that they are given, as with `--url`.
`micmesh host` then exits with its proxy's advice to give `--no-tls`, which it does not take. With `--insecure-phones` and no `--tls-cert` it passes that option on, and so uses such a recogniser.

**Test.** `tests/test_no_plain_text.py::test_a_server_sends_no_sound_to_a_recogniser_without_tls`.
