package com.example.kernels;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Kernels on strings. */
final class TextKernels {
  private TextKernels() {}

  /** A chain that C2 can fuse. */
  @SuppressWarnings("UnnecessaryStringBuilder")
  static final class Builder extends Kernel {
    String s;

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 16; j++) {
        s =
            new StringBuilder()
                .append("id=")
                .append((i & 1023) + j)
                .append(", name=")
                .append(words[(i + j) & 63])
                .append(';')
                .toString();
        t += s.length();
      }
      return t;
    }
  }

  /** Concatenation by invokedynamic. */
  static final class Plus extends Kernel {
    String s;

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 16; j++) {
        s = "id=" + ((i & 1023) + j) + ", name=" + words[(i + j) & 63] + ';';
        t += s.length();
      }
      return t;
    }
  }

  /** A reused builder, a character at a time. */
  static final class Chars extends Kernel {
    StringBuilder b = new StringBuilder();

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 8; j++) {
        String w = words[(i + j) & 63];
        b.setLength(0);
        for (int k = 0; k < w.length(); k++) {
          char c = w.charAt(k);
          if (c != '-') b.append(Character.toUpperCase(c));
        }
        t += b.length();
      }
      return t;
    }
  }

  /** A switch over strings. */
  static final class Literals extends Kernel {
    String[] in =
        Stream.of("GET", "POST", "PUT", "DELETE", "/api/v1/x", "HEAD", "/static/a", "PATCH")
            .map(s -> new String(s.toCharArray()))
            .toArray(String[]::new);

    @Override
    long run(int i) {
      long t = 0;
      for (int j = 0; j < 32; j++) {
        String s = in[(i + j) & 7];
        t +=
            switch (s) {
              case "GET" -> 1;
              case "POST" -> 2;
              case "PUT" -> 3;
              case "DELETE" -> 4;
              default -> s.startsWith("/api/") ? 5 : 6;
            };
      }
      return t;
    }
  }

  /** A precompiled pattern. */
  static final class Regex extends Kernel {
    static final Pattern P = Pattern.compile("([a-z]+)(-?\\d+)@(\\w+)\\.(com|org)");
    String[] in = Stream.of(words).map(w -> w + "@example.org").toArray(String[]::new);

    @Override
    long run(int i) {
      Matcher m = P.matcher(in[i & 63]);
      return m.matches() ? m.group(2).length() : 0;
    }
  }
}
