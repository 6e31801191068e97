#!/bin/sh
# Shared code reads a static of a class that is not initialized, if the field's name has a letter past U+FFFF.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes -encoding UTF-8 "$here/Rates.java"
seed -cp classes Rates busy

plain -cp classes Rates initialized
warm Rates.wideName -cp classes Rates initialized
control "whose classes are initialized before the code goes in"

plain -cp classes Rates late
judged Rates.wideName "Wide is initialized" -cp classes Rates late
compare "they are initialized late"
finish
