# shellcheck shell=sh disable=SC2154
# For services whose roots are found from their packaging. Source it after builds.sh and claims.sh.

# doctors_build JAVA_ARGUMENT...: prints the fingerprint, and leaves all that the doctor said in "told".
doctors_build() {
  "$launcher" doctor --auto-seed -- $jvm "$@" </dev/null >told 2>&1
  sed -n 's/^Build: //p' told
}

# needs_no_options TITLE METHOD CHANGE JAVA_ARGUMENT...: with no root declared, an instance runs a seeder's code for METHOD,
# which the service calls as often as the property "calls" says, or a few times. The doctor names the same build.
# After the command CHANGE, which puts other code in place, it names another.
needs_no_options() {
  title=$1 method=$2 change=$3
  shift 3
  plain "$@"
  try_to_seed -Dcalls=30000000 "$@"
  if grep 'not seeding' seeder.out >got; then
    compare "$title"
    return
  fi
  warm "$method" "$@"
  build=$(statistic fingerprint instance.json)
  [ "$(doctors_build "$@")" = "$build" ] && grep -q '^Yes: the cache has' told || cat told >>got
  $change || broken "$change failed"
  next=$(doctors_build "$@")
  [ -n "$next" ] && [ "$next" != "$build" ] || echo "other code makes no other build: $(cat told)" >>got
  compare "$title"
}
