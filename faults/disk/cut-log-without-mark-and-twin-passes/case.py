import os

from cut_log import denies_with
from rig import case


def spoil_marks(store, older):
    os.truncate(store / "last-commit", 0)
    (store / "twin-mark").unlink(missing_ok=True)


case(lambda: denies_with("last-commit is empty, and twin-mark is gone", spoil_marks))
