"""A standby that mirrors its leader by wire, and takes over within a frame. See docs/internals/twins.md."""
