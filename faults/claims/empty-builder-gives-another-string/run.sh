#!/bin/sh
# In shared code an empty StringBuilder's toString() is not the literal "", as it is in a fresh plain JVM, so == answers otherwise.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Label.java"
plain -cp classes Label 20 ''
instance - -cp classes Label 20 ''
control "with an empty cache"
seed -cp classes Label 300000 Ada

plain -cp classes Label 20 Ada
warm Label.of -cp classes Label 20 Ada
control "with a name"

plain -cp classes Label 20 ''
warm Label.of -cp classes Label 20 ''
compare "the 21st call, with no name"
finish
