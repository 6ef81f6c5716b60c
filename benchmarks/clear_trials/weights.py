# ruff: noqa
from lib import *

f = Path(sys.argv[1])
room = pickle.load(open(f / "room.pkl", "rb"))
out = separate(*pickle.load(open(f / "heard.pkl", "rb")), weights=True)
for s, o in room["out"].items():
    o["w"] = out[s].get("w", {})
pickle.dump(room, open(f / "room.pkl", "wb"))
