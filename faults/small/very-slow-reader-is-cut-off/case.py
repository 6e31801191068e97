from rig import main
from slow_reader import gets_all

main(lambda: gets_all(control_rate=6_000_000, slow_rate=8_000, slow_s=30))
