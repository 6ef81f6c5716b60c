"""How a proxy reaches the rooms' gateways, and connects clients to them."""
