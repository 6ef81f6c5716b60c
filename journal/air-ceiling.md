*Current.*

# A ceiling on the air

Rate control saw only a queue, which forms once the channel is already full. The gateway now meters what the room offers (`protocol/air_meter.py`).
See [KU21](bugs/KU21-a-room-offers-over-4-mbps.md).
