"""Runs the linters, Maven's tests and the fault cases side by side, by their measured costs."""
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
