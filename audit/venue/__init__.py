"""A venue with two proxies, captioners and stores, which is put together from the public commands."""
