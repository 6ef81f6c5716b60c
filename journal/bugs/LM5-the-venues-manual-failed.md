# LM5: The manual for a venue failed if followed in order

State: fixed

Found by: a meeting of half an hour at f19b7a90

**How it showed.** Step 2 needed a secret of step 3, and a certificate had the wrong name. One gateway and the second proxy had none, and a room shared its name with a server.

**Cause.** Nobody had followed it from the top.

**Fix.** The secrets come first, and every machine gets its certificate.

**Test.** None follows the whole page. `tests/test_documents.py` only parses its commands.

**Cost.** None.
