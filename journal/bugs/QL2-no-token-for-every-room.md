# QL2: A large venue could make no token for every room

State: fixed

Found by: a tester of the clients and connectors.

**How it showed.** With 100 rooms, or 30 with Cyrillic names, `POST /v1/tokens` for `*` got a bare 500. The token was listed as issued all the same.

**Cause.** The token named each room with its clock's lead, and outgrew a QR code.

**Fix.** A token names the greatest leads, in 500 characters, and has the greatest of the rest as that of `*`. A lead that is too great opens no past, and costs only sound from before the token's first use. The leads could have gone into the book of tokens instead, but a proxy that lacked that note would then have to guess. The request's address is checked before the token is listed.

**Cost.** A proxy of 0.5.0 does not know `*` there. For the rooms that are left out, it goes by its own clock, as for a token from `micmesh token`.

**Test.** `tests/proxy/test_token_sizes.py`.
