"""Who may do what at a proxy: tokens, admission and the access log."""
