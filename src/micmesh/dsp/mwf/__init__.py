"""The multichannel Wiener filter, on spectra. Begin with `filter.py`; `dsp/mwf/separator.py` runs it on blocks."""
