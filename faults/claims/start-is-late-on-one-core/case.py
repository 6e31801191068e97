import os
import statistics
import sys

from measure import JAVA, LAUNCHER, ROUNDS, WEB, cut_after, first_answer_ms, listen

core = max(os.sched_getaffinity(0))
cached = [LAUNCHER, "java", "--cache", listen(cut_after(100_000)), "--", *WEB]
rounds = [[first_answer_ms(core, command)[1] for command in ([JAVA, *WEB], cached)] for _ in range(ROUNDS)]
plain = statistics.median(each[0] for each in rounds)
control, got = (max(each[kind] for each in rounds) - plain for kind in (0, 1))
print(f"control: the slowest plain start takes {control:.0f} ms more than their median of {plain:.0f}")
print(f"expected: the slowest with the cache takes at most 200 more\ngot:      {got:.0f}")
# Noise may make it wrong, which an open case survives. It never excuses a late start.
sys.exit(int(got > 200))
