#!/bin/sh
# A static of the JDK's keeps its old value in shared code, if the JDK's internal Unsafe has found it by its name.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export=--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED
compile classes "$export" "$here/Prices.java"
set -- "$export" -cp classes Prices
seed "$@" 40000 name
plain "$@" 20 field
warm Prices.two "$@" 20 field
control "with the static found by its Field"

plain "$@" 20 name
warm Prices.two "$@" 20 name
compare "a static that is found by its name, and overwritten after 20 calls"
finish
