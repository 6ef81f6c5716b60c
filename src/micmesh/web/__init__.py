"""What the gateway and the proxy share: admission, the web server, and the status and alarms of a room."""
