"""The part of an export that can go to a client as it is: Broadcast WAV, a mix, subtitles and a document."""
