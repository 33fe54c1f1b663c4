"""classify.py --pass N FRAME LIBRARY: the reference spectrum that is closest to a frame's.

Each pass folds the frame into bands from another offset.
"""

import sys
from math import dist

BANDS = 250

_, number, frame_path, library_path = sys.argv[1:]
with open(frame_path, "rb") as frame, open(library_path, "rb") as library:
    pixels, references = frame.read().split(b"\n", 1)[1], library.read()

offset = int(number) * 7
pixels = pixels[offset:] + pixels[:offset]
bands = [pixels[band::BANDS] for band in range(BANDS)]
spectrum = tuple(sum(band) / len(band) for band in bands)
starts = range(0, len(references) - BANDS + 1, BANDS)
distance, start = min(
    (dist(spectrum, references[at : at + BANDS]), at) for at in starts
)
print(f"#{start // BANDS:03} {distance:.9f}")
