from rig import main
from slow_reader import gets_all

main(lambda: gets_all(control_rate=600_000, slow_rate=50_000, slow_s=15))
