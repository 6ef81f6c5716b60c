"""Makes the speaker net's weights: converts those of CAM++, and fits its last layer to sound as streams carry it."""
