"""The clear signal: the filter's estimate with no guard, less its late echoes. docs/clear.md says what it is for."""
