#!/bin/sh
# A transformer that is there from premain never sees the JDK's classes that the agent loads first, so they stay unwoven.
# shellcheck disable=SC2034,SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Census.java"
echo 'Premain-Class: Census' >manifest
"$bin/jar" cfm census.jar manifest -C classes .
seed -javaagent:census.jar -cp census.jar Census busy

# Answering "explain" takes many classes that the agent needs for nothing else.
is_warm_and_explained() { has_code && "$launcher" explain --pid "$pid" >explained 2>&1; }
plain -javaagent:census.jar -cp census.jar Census calm
method=Census.tally
instance_until is_warm_and_explained -javaagent:census.jar -cp census.jar Census calm
compare "a warm instance that has been asked to explain"
finish
