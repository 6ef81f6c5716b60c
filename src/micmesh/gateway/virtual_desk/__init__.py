"""A virtual desk feed: what a hall's loudspeakers play, without its echo, as the clear signal of whoever uses them.

`feed` is the gateway's part, and `worker` does the arithmetic. A host carries `jobs` between them, as `process` does.
"""
