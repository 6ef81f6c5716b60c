# AR2: A bucket was believed to have deleted

State: fixed

Found by: its developer, [reading obstore's documents](../libraries.md). A tester of upkeep had the lead on the 404.

**How it showed.** Against a small stand-in for S3: a 404 at a deletion passed for done, a versioned bucket was given sound, and a service with no bulk deletion could delete nothing.

**Cause.** None of the three had been checked.

**Fix.** A 404 counts only if the object is no longer listed. Deletions are single requests. Before it is given new sound, a bucket is tried with a small object: if that can still be read after its deletion, the store is down.

**Cost.** Two or three requests every five minutes. Sound that a versioned bucket already has stays there until a person removes its old versions. No deletion is called done while it is versioned. Erasures and the orders are still written to it.

**Test.** `tests/archive/test_buckets.py`
