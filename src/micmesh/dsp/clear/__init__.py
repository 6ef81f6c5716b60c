"""The clear signal: the filter's estimate with no guard, less its late echoes. See docs/internals/clear.md."""
