"""Runs a plain start and ours at once on one core, so that the machine's drift cancels. It takes measure.py's arguments."""

import statistics
from concurrent.futures import ThreadPoolExecutor

from measure import CORES, JAVA, LAUNCHER, ROUNDS, WEB, cut_after, first_answer_ms, listen


def delay_ms(cache: str) -> float:
    commands = [JAVA, *WEB], [LAUNCHER, "java", "--cache", cache, "--", *WEB]
    with ThreadPoolExecutor(2) as pool:
        plain, ours = pool.map(lambda command: first_answer_ms(CORES[0], command)[1], commands)
    return ours - plain


for kilobytes in 100, 200, 1_000, 3_000, 1_000_000:
    delays = [delay_ms(listen(cut_after(1000 * kilobytes, for_good=kilobytes > 100))) for _ in range(ROUNDS)]
    print(f"cut after {kilobytes} KB: {statistics.median(delays):.0f} ms more CPU time, {max(delays):.0f} at most")
