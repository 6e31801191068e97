#!/bin/sh
# An instance with few names never frees them, so a plugin's literals still outlive the plugin, and a WeakHashMap keeps what plain java frees.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export FLEETWARM_OPTIONS='--plugin-path .'
compile classes "$here/../literal-outlives-its-plugin/Host.java"
compile plugin "$here/../literal-outlives-its-plugin/Topics.java"
seed_public -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Topics::apply -cp classes Host 30000 5000000

# shellcheck disable=SC2317
has_rested() { has_code && sleep 15; }
method=Topics.apply

plain -cp classes Host 20 20
instance_until has_rested -cp classes Host 20 20
control "where the host has had much other work"

plain -cp classes Host 0 20
instance_until has_rested -cp classes Host 0 20
compare "the host has run only the plugin"
finish
