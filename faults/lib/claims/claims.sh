# shellcheck shell=sh disable=SC2034,SC2154,SC2086
# For the cases on claims. Source it after common.sh. Each wait is for a condition.

# seed_public ARGUMENT...: a seeder that may publish any class, and fold any static.
seed_public() {
  "$launcher" java --seed --public '*' --name case --stats seeder.json -- $jvm "$@" </dev/null >seeder.out 2>&1 ||
    broken "the seeder failed: $(cat seeder.out)"
}

# warm METHOD ARGUMENT...: an instance whose input ends once METHOD has cached code.
warm() {
  method=$1
  shift
  instance_until has_code "$@"
}

# judged METHOD WORDS ARGUMENT...: the same, or once "explain" says WORDS of METHOD.
judged() {
  method=$1 words=$2
  shift 2
  instance_until is_judged "$@"
}

is_judged() {
  has_code || { "$launcher" explain --pid "$pid" "$method" >explained 2>&1 && grep -qF -- "$words" explained; }
}

# instance_until CONDITION ARGUMENT...: it leaves standard output and the exit status in "got".
# An instance that still runs LIMIT seconds after its input has ended is killed.
instance_until() {
  condition=$1
  shift
  : >installs.log
  : >explained
  rm -f input
  mkfifo input
  "$launcher" java --stats instance.json -- $jvm \
    -Xlog:nmethod+install:file=installs.log:none:filecount=0 "$@" <input >got 2>got.err &
  pid=$!
  exec 9>input
  deadline=$(($(date +%s) + 120)) met=yes
  until "$condition"; do
    if [ "$(date +%s)" -gt "$deadline" ] || ! kill -0 "$pid" 2>/dev/null; then
      met=no
      break
    fi
    sleep 0.1
  done
  exec 9>&-
  deadline=$(($(date +%s) + ${LIMIT:-60}))
  while kill -0 "$pid" 2>/dev/null; do
    [ "$(date +%s)" -le "$deadline" ] || kill -KILL "$pid"
    sleep 0.1
  done
  wait "$pid"
  echo "exit $?" >>got
  [ "$met" = yes ] || broken "$method had no cached code: $(cat explained got got.err)"
}

# control TITLE: the last instance must have answered as plain java did.
control() { cmp -s expected got || broken "the control, $1, differs: $(cat got got.err)"; }

# code_of METHOD: says whether the last instance had cached code for it.
code_of() {
  method=$1
  if has_code; then echo "$method had cached code"; else echo "$method had no cached code"; fi
}
