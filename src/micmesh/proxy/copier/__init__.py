"""The copier: a child of the proxy that copies live sound from gateways to clients, and marks what is late.

So no work of the proxy's own, and no collection of its garbage, can delay a frame. A TLS session cannot move between
processes, so all of the proxy's TLS is spoken here too.
"""
