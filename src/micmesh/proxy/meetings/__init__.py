"""A proxy's part in the orders: it gives them for people, shows what follows from them, and passes them on."""
