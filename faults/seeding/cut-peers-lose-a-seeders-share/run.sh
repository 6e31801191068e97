#!/bin/sh
# A seeder that ends well while the nodes cannot reach each other saves its code but not its share, so its exit is 20 s late and await fails for good.
exec python3 "$(dirname "$0")/case.py" "${1:?usage: run.sh FLEETWARM_LAUNCHER}"
