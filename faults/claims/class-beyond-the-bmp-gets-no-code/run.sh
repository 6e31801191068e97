#!/bin/sh
# A method gets no shared code if it uses a class whose name has a letter past U+FFFF.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export LC_ALL=C.UTF-8
compile classes -encoding UTF-8 "$here/Rates.java"
"$bin/jar" cf rates.jar -C classes . || broken "jar failed"
seed -cp rates.jar Rates busy

plain -cp rates.jar Rates initialized
warm Rates.rate -cp rates.jar Rates initialized
control "whose class is initialized before the code goes in"

plain -cp rates.jar Rates late
judged Rates.rate "is initialized" -cp rates.jar Rates late
compare "it is initialized late"
finish
