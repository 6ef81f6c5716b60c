"""The archive's second tier. Each server's mover takes older sound from NATS to a store, and answers for it there."""
