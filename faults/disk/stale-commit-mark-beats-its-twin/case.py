from cut_log import denies_with
from rig import case


def spoil_marks(store, older):
    (store / "last-commit").write_bytes(older)


case(lambda: denies_with("last-commit is an older one, and twin-mark is right", spoil_marks))
