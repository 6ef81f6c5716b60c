"""A proxy's captions, from each room's recogniser to the staff and the attendees."""
