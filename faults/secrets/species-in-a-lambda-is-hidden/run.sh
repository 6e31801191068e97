#!/bin/sh
# A seeder loses the Vector API's instructions, and gives other numbers, if other hot code reads a record whose lambda has captured the species.
# These steps, on the program in this folder:
. "$(dirname "$0")/../species-in-a-record-is-hidden/run.sh"
