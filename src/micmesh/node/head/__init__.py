"""The head's role: gathering its signals for each slot, and making its streams' frames of them."""
