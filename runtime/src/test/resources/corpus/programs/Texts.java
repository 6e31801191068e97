package programs;

import static support.Check.*;

import java.util.*;
import java.util.function.*;
import support.*;

/** Concatenation, the identity of strings, printing, and a guest's own CharSequence. */
public class Texts {
  record Letters(int length) implements CharSequence {
    @Override
    public char charAt(int index) {
      return (char) ('a' + index);
    }

    @Override
    public CharSequence subSequence(int from, int to) {
      return new Letters(to - from);
    }

    @Override
    public String toString() {
      return "l";
    }
  }

  static void concatenate(
      boolean z,
      byte b,
      char c,
      short s,
      int i,
      long j,
      float f,
      double d,
      String text,
      Object any) {
    say(
        z + "|" + b + c + s + i + j + f + d + text + any + null + 'é' + 1.0f,
        "\u0001" + i + "\u0002" + text + "\u0001\u0002",
        i + j + "" + c + (c + i));
    text += any;
    any += text;
    say(text, any);
  }

  public static void main(String[] args) {
    concatenate(
        true, (byte) -1, 'c', (short) -2, 3, Long.MIN_VALUE, 0.1f, 1e21, "t", new Letters(1));
    concatenate(false, (byte) 0, '€', (short) 0, -3, 0, Float.NaN, -0.0, null, null);
    concatenate(
        false,
        (byte) 0,
        ' ',
        (short) 0,
        0,
        0,
        0,
        0,
        "",
        new Object() {
          @Override
          public String toString() {
            return null;
          }
        });
    Object failing =
        new Object() {
          @Override
          public String toString() {
            throw new IllegalStateException();
          }
        };
    show(() -> "a" + failing);

    String empty = "",
        text = "literal",
        fresh = new StringBuilder("only").append(" built").toString();
    say(
        empty + empty == "",
        text + empty == text,
        (text + empty).intern() == text,
        new String(text) == text,
        text.substring(0) == text,
        text.substring(7) == "",
        text.toString() == text,
        text.trim() == text);
    say(
        fresh.intern() == fresh,
        fresh == "only built",
        String.valueOf(true) == "true",
        String.valueOf((Object) null) == "null",
        Boolean.FALSE.toString() == "false",
        new String(new char[0]) == "",
        new String(text.toCharArray()) == text);
    Object object = new Object();
    say(
        object.toString().equals("java.lang.Object@" + Integer.toHexString(object.hashCode())),
        ("" + new int[0]).startsWith("[I@"),
        ("" + args).startsWith("[Ljava.lang.String;@"),
        ("" + new char[] {'a'}).startsWith("[C@"),
        new StringBuilder().equals(new StringBuilder()));

    Letters letters = new Letters(4);
    say(
        new StringBuilder(letters)
            .append(letters)
            .append((Object) letters)
            .append(letters, 1, 3)
            .insert(1, letters)
            .insert(0, letters, 2, 4),
        "hello".contains(letters),
        "hello".replace(letters, letters),
        String.join(letters, letters, "x"),
        letters.isEmpty());
    for (CharSequence sequence : new CharSequence[] {"abc", new StringBuilder("abc"), letters})
      say(
          sequence.length(),
          sequence.charAt(1),
          sequence.subSequence(1, 2),
          sequence.toString(),
          sequence.isEmpty());

    System.out.print(true);
    System.out.print('c');
    System.out.print(1);
    System.out.print(2L);
    System.out.print(3f);
    System.out.print(4d);
    System.out.print(new char[] {'x'});
    System.out.print((String) null);
    System.out.print(letters);
    System.out.println();
    System.out.println(true);
    System.out.println('c');
    System.out.println(1);
    System.out.println(2L);
    System.out.println(3f);
    System.out.println(4d);
    System.out.println(new char[] {'x'});
    System.out.println((Object) null);
    System.out.println(
        """
        a text block, \
        with ü, \0 and 😀""");
    attempt(() -> System.out.println((char[]) null));
    System.out.flush();
  }
}
