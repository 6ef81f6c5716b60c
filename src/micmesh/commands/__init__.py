"""One module a command. Each has a docstring for `--help`, `add_arguments(parser)` and `run(arguments) -> int`."""
