package com.example.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.util.List;
import java.util.stream.Stream;

/** Answers each line {@code QUESTION CROSSING...} with a line. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) throws IOException {
    var planner = new Planner();
    var in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    var out = new BufferedWriter(new OutputStreamWriter(System.out, UTF_8));
    for (String line = in.readLine(); line != null; line = in.readLine()) {
      out.write(answer(planner, line.split(" ")) + "\n");
      if (!in.ready()) {
        out.flush();
      }
    }
    out.flush();
  }

  private static String answer(Planner planner, String[] words) throws IOException {
    try {
      List<Integer> stops = Stream.of(words).skip(1).map(Integer::valueOf).toList();
      return switch (words[0]) {
        case "draw" -> planner.draw(stops);
        case "cover" -> planner.cover(stops);
        case "estimate" -> planner.estimate(stops);
        case "dispatch" -> planner.dispatch(stops);
        default -> "unknown question";
      };
    } catch (IllegalArgumentException e) {
      return "refused: " + e.getMessage();
    }
  }
}
