#!/bin/sh
# conda-forge's openjdk 25.0.2 has its symbol table, but cannot seed, as it has no DirectiveSet::matches_inline.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
other=${OTHER_JDK:-/none}
[ -x "$other/bin/java" ] || broken "run 'micromamba create -y -p DIR -c conda-forge openjdk=25.0.2' and set OTHER_JDK=DIR/lib/jvm"
service Main
seed -jar Main.jar
instance Main.mix -jar Main.jar
has_code || broken "the control failed"
export JAVA_HOME="$other"
try_to_seed -jar Main.jar
instance Main.mix -jar Main.jar
echo "expected: entries are saved and installed"
echo "got:      $(statistic published_saved seeder.json) and $(statistic installed_from_cache instance.json); $(grep fleetwarm seeder.out)"
[ "$(statistic installed_from_cache instance.json)" -gt 0 ] || exit 1
plain -jar Main.jar
compare "its answers"

# That function tells whether a directive forbids inlining, so the directive must still hold.
"$here/../../claims/dontinline-is-ignored/run.sh" "$launcher" || exit
finish
