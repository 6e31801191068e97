"""When what happens in a trial, in seconds from its start."""
CALM = 25
# The first two nodes are cut off from all other machines. The trial does not do that itself.
DARK, LIGHT = 50, 80
PAUSED, RESUMED = 115, 130
RESTARTED = 165
WIPED = 210
RELEASE = 260
THRICE, ONCE = 280, 340
END = 390

PACK_ENTRIES = 2500
