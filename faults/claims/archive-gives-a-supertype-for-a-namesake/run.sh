#!/bin/sh
# An instance's archive has a name resolved to a plugin's supertype, where shared code uses the plugin's own class of that name.
# shellcheck disable=SC2086,SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export FLEETWARM_OPTIONS='--code plugin.jar'
compile host "$here/Host.java" "$here/Rates.java"
compile plugin -cp host "$here/Express.java"
compile plugin "$here/own/Rates.java"
"$bin/jar" cfe host.jar Host -C host .
"$bin/jar" cf plugin.jar -C plugin .
"$bin/java" $jvm -XX:ArchiveClassesAtExit=own.jsa -jar host.jar 20 host </dev/null >made.log 2>&1 || broken "$(cat made.log)"
jsa='-XX:SharedArchiveFile=own.jsa -Xshare:on'

is_served() {
  method=Express.weigh
  has_code || return
  method=Express.price
  has_code || ! has_entry $method
}

seed -jar host.jar 200000 own
plain $jsa -jar host.jar 20 own
grep -q 'price of 100: 125' expected || broken "the archive has not resolved the name: $(cat expected expected.err)"
instance_until is_served $jsa -jar host.jar 20 own
compare "only the instance has the archive: $(code_of Express.price)"
finish
