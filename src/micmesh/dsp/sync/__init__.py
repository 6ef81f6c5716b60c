"""Estimators that put devices in step from their sound. The bridge and `micmesh separate` share them."""
