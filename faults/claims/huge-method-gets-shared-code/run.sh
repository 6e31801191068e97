#!/bin/sh
# Instances get C2's code for a method of over 8,000 bytes, which plain java interprets for ever, so its exceptions lose their messages.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"

# build LINES COLUMNS: a generated validator, which reports a third column by its exception's message. A line has 13 bytes.
# The small method is first called after it, so once that has cached code, the validator has had its chance.
# An instance calls both too seldom to compile them itself.
build() {
  {
    echo 'public class Rules { static String check(int[] row, int at) { int sum = 0;'
    line=0
    while [ $((line += 1)) -le "$1" ]; do echo "sum = sum * 31 + row[0] + $((line + 200));"; done
    echo 'try { return row[at] + sum == 1 ? "one" : "fine"; } catch (RuntimeException e) { return e.getMessage(); } }
    static int tally(int i) { return i % 3 == 0 ? i * 7 : i / 5; }
    public static void main(String[] args) throws Exception {
      int[] row = {1, 2};
      for (int i = 0; i < Integer.parseInt(args[0]); i++) check(row, i % '"$2"');
      for (int i = 0; i < Integer.parseInt(args[0]); i++) tally(i);
      System.in.read();
      System.out.println(check(row, 2));
    } }'
  } >Rules.java
  compile "classes$1" Rules.java
  seed -cp "classes$1" Rules 30000
  plain -cp "classes$1" Rules 20
}

build 50 2
warm Rules.check -cp classes50 Rules 20
control "with a short validator"

build 700 3
warm Rules.tally -cp classes700 Rules 20
compare "a bad row"
echo "Rules.check had no cached code" >expected
code_of Rules.check >got
compare "a validator of over 8,000 bytes"
finish
