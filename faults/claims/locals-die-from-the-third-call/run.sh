#!/bin/sh
# From a method's third call its unused locals no longer keep objects alive, where plain java's do for hundreds of calls.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Sessions.java"
seed -cp classes Sessions 2000000 collect

plain -cp classes Sessions 20 idle
warm Sessions.serve -cp classes Sessions 20 idle
control "with no collection during the call"

plain -cp classes Sessions 20 collect
warm Sessions.serve -cp classes Sessions 20 collect
compare "a collection during the 21st call"
finish
