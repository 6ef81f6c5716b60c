# The whole life of meetings

`tests/life` plays seeded stories of orders among faults: `python -m tests.life 0 1000`.
