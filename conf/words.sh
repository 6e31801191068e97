# shellcheck shell=sh disable=SC2034
# Splits options into words as the JDK does. A "variable" has only white space and quotes. A file of
# "arguments" has comments too, and escapes within quotes, which end with their line.

newline='
'
open_files=0

# Prints the words of standard input, each on a line after "=".
print_words() (
  LC_ALL=C IFS=$newline
  export LC_ALL
  set -f
  # Each character that has a meaning becomes a piece of its own, and "##" marks the end of a line.
  return=$(printf '\r')
  pieces=$(sed -e 's/[[:space:]#"'\''\\]/\n&\n/g' -e "s/$return/##/g" -e 's/$/\n##/') || exit
  word='' quote='' state=between
  for piece in $pieces '##'; do
    case $state:$1:$piece in
    comment:*:'##') state=between ;;
    comment:*) ;;
    between:*:[[:space:]] | between:*:'##' | continued:*:[[:space:]] | continued:*:'##') ;;
    escaped:*:'##') state=continued ;;
    escaped:*:[nrtf]*) word="$word ${piece#?}" state=quoted ;;
    escaped:*) word=$word$piece state=quoted ;;
    quoted:variable:'##') word="$word " ;;
    *:'##' | bare:*:[[:space:]])
      printf '=%s\n' "$word"
      word='' state=between
      ;;
    quoted:arguments:\\ | continued:arguments:\\) state=escaped ;;
    quoted:*:"$quote" | continued:*:"$quote") state=bare ;;
    quoted:* | continued:*) word=$word$piece state=quoted ;;
    *:arguments:'#') word='' state=comment ;;
    *:[\"\']) quote=$piece state=quoted ;;
    *) word=$word$piece state=bare ;;
    esac
  done
)

# Calls the second argument with each word of the first, which print_words has printed.
pass_words() {
  IFS=$newline
  set -f
  for line in $1; do "$2" "${line#=}"; done
  set +f
  unset IFS
}

# read_variable TEXT FUNCTION
read_variable() {
  [ -n "$1" ] || return 0
  words=$(printf '%s\n' "$1" | print_words variable)
  pass_words "$words" "$2"
}

# read_file PATH SYNTAX FUNCTION. A pipe can be read only once, and that is for the JVM to do.
read_file() {
  if [ -f "$1" ] && [ -r "$1" ] && [ "$open_files" -lt 4 ]; then
    words=$(print_words "$2" <"$1")
    open_files=$((open_files + 1))
    pass_words "$words" "$3"
    open_files=$((open_files - 1))
  elif [ "$1" != /dev/null ]; then
    obstacle="the launcher cannot read the options in a file" culprit=$1
  fi
}
