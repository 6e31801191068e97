#!/bin/sh
# A secret that the service writes into one of the JDK's internal objects is published, as a digest that can be guessed.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/secrets.sh"
export=--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED
compile classes "$export" "$here/Modes.java"
export PIN=7391001
digest=$(printf '\007%s' $PIN | sha256sum | cut -c 1-16 | sed 's/^0*//')
set -- "$export" -cp classes Modes
seed "$@" idles
control Modes.name "$digest" "the object is left alone"
published Modes.name
seed -XX:+UseCondCardMark "$@" writes
shown Modes.name "$digest"
compare "the secret is written before the first call"
finish
