#!/bin/sh
# await passes for a seeder that never gets a request, if a busy timer reads a file.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
compile classes "$here/Reloader.java"
seq 500000 >settings
start_seeder waiting --while "$(until_file sent)" -- $jvm -cp classes Reloader reads
until_said waiting '[1-9][0-9]* entries'
start_seeder plain -- $jvm -cp classes Reloader reads
# The case's own limit is shorter than an hour.
gate "with no source of evidence" 1 'no source of evidence.*--while' --name plain --timeout 1h
gate "while its traffic has yet to come" 1 'waits for' --name waiting --timeout 20s
: >sent
gate "control: the command has ended" 0 'is seeded' --name waiting --timeout 5m
gate "that is no evidence for another seeder of the build" 1 'no source of evidence' --name plain --timeout 0s
finish
