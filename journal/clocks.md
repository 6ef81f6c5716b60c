*Current.*

# Clocks and sound cards, checked again

The runs of [the bugs'](bugs/README.md) fixes to clocks and cards, on virtual time.
