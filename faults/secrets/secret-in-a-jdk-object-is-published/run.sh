#!/bin/sh
# A secret that Unsafe writes into a final of one of the JDK's objects is published.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/secrets.sh"
compile classes "$here/../../claims/final-of-a-jdk-object-is-trusted/Days.java"
export PIN=7391001
set -- -Dsun.misc.unsafe.memory.access=allow -cp classes Days 40000
seed "$@" never
control Days.mask 739100 "the object is left alone"
published Days.mask
seed -XX:+UseCondCardMark "$@" first
shown Days.mask 739100
compare "the secret is written before the first call"
finish
