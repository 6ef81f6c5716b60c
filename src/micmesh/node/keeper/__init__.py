"""The keeper's role: echoing the gateway's choices, and holding them on disk until the archive has them."""
