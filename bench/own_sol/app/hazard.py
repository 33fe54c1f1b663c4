"""hazard.py OUT MESH... MAP: which cells are safe (.), steep (+) or too steep (#), and the mean step."""

import sys

COLUMNS = 8
STEEP_M, TOO_STEEP_M = 0.15, 0.22

out, *mesh_paths, map_path = sys.argv[1:]
meshes = []
for path in mesh_paths:
    with open(path) as text:
        meshes.append([float(word) for word in text.read().split()])
with open(map_path, "rb") as file:
    centimetres = file.read()

cells = len(meshes[0])
tiles = [centimetres[cell::cells] for cell in range(cells)]
relief = [sum(tile) / len(tile) / 100 for tile in tiles]
steps = []
for cell in range(cells):
    beside = cell + 1 if (cell + 1) % COLUMNS else cell - 1
    slope = relief[cell] - relief[beside]
    steps.append([abs(mesh[cell] - mesh[beside] + slope) for mesh in meshes])

marks = "".join(".+#"[(it > STEEP_M) + (it > TOO_STEEP_M)] for it in map(max, steps))
with open(out, "w") as text:
    print(marks, f"{sum(map(sum, steps)) / cells / len(meshes):.14f}", file=text)
