#!/bin/sh
# A literal of a class that was generated at run time need not come from the build.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
named='--name case'
compile classes "$here/Rules.java"
export FIRST_TOKEN=secret-in-own-loader SECOND_TOKEN=secret-in-hidden-class
seed -cp classes Rules
unset FIRST_TOKEN SECOND_TOKEN
"$launcher" inspect --name case java.lang. | grep -q -e ^routine -e "routines match" || broken "inspect shows no entries"
"$launcher" inspect --name case Rule >entries 2>&1
echo "secrets in the cache:" | tee expected >got
grep -o 'secret-in-[a-z-]*' entries | sort -u >>got
compare "tokens from the environment, compiled into generated classes"
finish
