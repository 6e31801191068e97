#!/bin/sh
# A guest can construct Math, and gets other messages than java's from Enum.valueOf, Class.forName and newInstance.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
echo 'package p; public class A { private A() {} } class B { public B() {} }' >A.java
echo 'package p; public class C { protected C() {} }' >C.java
echo 'package p; public class D { D() {} }' >D.java
guest classes "$here/Mirror.java" A.java C.java D.java
set -- p.A p.B p.C p.D java.lang.Math java.lang.StrictMath java.lang.System java.util.Arrays java.util.Objects \
  no.Such '[Lno.Such;' '[[Lno.Such;' '[Lno.Such' a..b .a a. . '' 'a.b;' 'a[b.c' '[La..b;' '[L;' '[V' a/b.c \
  "$(printf '%264s' Lno.Such\; | tr ' ' '[')" "$(printf '%265s' Lno.Such\; | tr ' ' '[')"
"$bin/java" -cp classes Mirror "$@" >expected
"$launcher" run -cp classes Mirror "$@" >got 2>got.err
compare "what reflection throws: $(cat got.err)"
finish
