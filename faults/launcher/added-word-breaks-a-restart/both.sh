# shellcheck shell=sh disable=SC2034,SC2154

# both TITLE NAME PADDING WAY
both() {
  title=$1 name=$2
  set -- "-Dpadding=$(head -c "$3" /dev/zero | tr '\0' a)" -cp classes Main "$4"
  plain "$@"
  "$launcher" java --name "$name" -- $jvm "$@" </dev/null >got 2>got.err
  echo "exit $?" >>got
  compare "$title"
}

both 'control: a short list' v1 1 list
both 'control: a short line' v1 1 line
[ "$wrong" = 0 ] || broken "the control failed: $(cat report got.err)"
