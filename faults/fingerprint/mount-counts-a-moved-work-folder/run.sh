#!/bin/sh
# If Tomcat's work folder was moved into one that a context mounts, the classes of JSPs count: a restart is another build, and a seeder publishes a page's literals.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/mounted-pages.sh"

echo "one build" >expected
roots_with() { echo "--code t/lib --code t/webapps --code $1 --not-code t/work --not-code pages --not-code mounted/pages"; }
restart control "$work" '' '' :
cmp -s expected got || broken "the control shows $(cat got)"
compare "control: it mounts the folder above Tomcat's, and the work folder is in its place"

restart context "$work/mounted" '' "workDir=\"$work/mounted/pages\"" :
[ -d mounted/pages/org/apache/jsp ] || broken "the context's pages lie elsewhere"
compare "a context's work folder lies in a mounted one"

restart Zq8Xw "$work" 'workDir="../pages"' '' seed_page --seed
[ -d pages/ROOT/org/apache/jsp ] || broken "the host's pages lie elsewhere"
[ "$tries" -le 60 ] || broken "C2 did not compile the page, or none of Tomcat's code was saved"
"$launcher" inspect --key-file reader.key --name "$name" pay_jsp.allowed 2>&1 | grep -o "made-up-key-$name" | sort -u | sed 's/^/a reader sees /' >>got
compare "a host's work folder lies beside Tomcat's, and the folder above both is mounted"
finish
