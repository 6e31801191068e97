#!/bin/sh
# K21: a secret that an agent wove into an initializer is published, once the agent has taken its change back.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
. "$here/../../lib/small/secrets.sh"
compile classes "$here/Weaver.java" "$here/Vault.java"
printf 'Premain-Class: Weaver\nCan-Retransform-Classes: true\n' >manifest
"$bin/jar" -c -f weaver.jar -m manifest -C classes . || broken "no jar"
export PIN=7391001

seed -javaagent:weaver.jar -cp weaver.jar Weaver keep
control Vault.sign 739100 "the change stays"
seed -javaagent:weaver.jar -cp weaver.jar Weaver reset
shown Vault.sign 739100
compare "the change is taken back after the initializer has run"
published Vault.sign
finish
