"""The multichannel Wiener filter, on spectra. Begin with `filter.py`; `dsp/separator.py` runs it on blocks."""
