#!/bin/sh
# await passes for a build step that works and exits with 0, while the server after it has had no request.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
named='--name case'
compile classes "$here/../../lib/clients/Stepped.java"
seed -cp classes Stepped build
gate "a step that nobody has declared a batch job" 1 'no source of evidence' --name case --timeout 0s
seed_batch -cp classes Stepped build
gate "control: a declared one" 0 'is seeded' --name case --timeout 0s

start_seeder case --while "$(until_file traffic)" -- $jvm -cp classes Stepped serve
until_said case 'waits for'
gate "the server runs, and has had no request" 1 'waits for' --name case --timeout 2s
touch traffic
gate "the server has traffic" 0 'is seeded.*--while' --name case --timeout 10m
finish
