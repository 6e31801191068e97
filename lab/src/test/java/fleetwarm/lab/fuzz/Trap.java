package fleetwarm.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.fuzz.process.Outcome;
import fleetwarm.lab.fuzz.process.Pack;
import fleetwarm.lab.fuzz.process.Stress;
import fleetwarm.lab.fuzz.process.Stress.Compiles;
import fleetwarm.lab.fuzz.process.Stress.Exits;
import fleetwarm.lab.fuzz.program.History;
import fleetwarm.lab.fuzz.program.Program;
import fleetwarm.sharing.Offer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A small service that is written to fool an optimizer. Each of its methods {@code static Object
 * name()} is a request.
 *
 * <p>A history is a line of words: {@code name} or {@code name*count} for requests, {@code
 * key=value} for a setting, and {@code @edition} for the plugin path.
 */
final class Trap {
  private static final Pattern REQUEST = Pattern.compile("static Object (\\w+)\\(\\)");
  private static final int LATE_SCHEDULES = 5;

  final Program program;
  private final List<String> consumers = new ArrayList<>();
  private String publisher;

  Trap(String members, String... otherFiles) {
    String cases =
        REQUEST
            .matcher(members)
            .results()
            .map(found -> "case \"%1$s\" -> %1$s();\n".formatted(found.group(1)))
            .collect(Collectors.joining());
    String handle =
        "public static String handle(String request) throws Exception {"
            + ("return String.valueOf(switch (request) {" + cases + "default -> request; }); }\n");
    program =
        new Program(
            "package a;\npublic class Main {\n"
                + handle
                + members
                + "}\n"
                + String.join("", otherFiles));
  }

  /** Without this, the publisher has the first consumer's history. */
  Trap publisher(String history) {
    publisher = history;
    return this;
  }

  Trap consumer(String history) {
    consumers.add(history);
    return this;
  }

  /**
   * Asserts that every consumer prints what the stock JVM prints: on local code, with the
   * publisher's entries arriving at each step in turn, and with an exit at each point in turn.
   *
   * @param surprises lines that show that the program did spring its trap
   */
  void assertExact(String... surprises) {
    List<Offer> offers =
        Pack.offers(publish(publisher != null ? publisher : consumers.get(0)).published());
    List<String> printed = new ArrayList<>();
    long installed = 0;
    for (String history : consumers) {
      Reference consumer = reference(history);
      printed.addAll(consumer.expected().out().lines().toList());
      Outcome local = consumer.check(Stress.calm(Compiles.AT_ONCE), List.of());
      for (int step = 0; step < local.count(Outcome.STEPS); step++) {
        Stress stress = Stress.calm(Compiles.NEVER).deliveringAt(step);
        installed += consumer.check(stress, offers).count("installed_from_cache");
      }
      checkForcedExits(consumer, List.of());
      checkForcedExits(consumer, offers);
      for (int seed = 0; seed < LATE_SCHEDULES; seed++) {
        consumer.check(Stress.calm(Compiles.LATE).exiting(Exits.NOWHERE, seed), offers);
      }
    }
    assertThat(printed).contains(surprises);
    assertThat(installed).as("entries installed").isPositive();
  }

  private static void checkForcedExits(Reference consumer, List<Offer> offers) {
    Stress stress = Stress.calm(Compiles.AT_ONCE);
    long points =
        consumer.check(stress.exiting(Exits.AFTER_CALLS, 0), offers).count(Outcome.EXIT_POINTS);
    for (int point = 0; point < points; point++) {
      consumer.check(stress.exiting(Exits.AT_POINT, point), offers);
    }
  }

  Outcome publish(String history) {
    return reference(history).check(Stress.calm(Compiles.AT_ONCE), List.of());
  }

  Reference reference(String history) {
    Map<String, String> settings = new HashMap<>();
    List<String> requests = new ArrayList<>();
    String edition = "none";
    for (String word : history.split(" ")) {
      String[] parts = word.split("[=*]");
      if (word.startsWith("@")) {
        edition = word.substring(1);
      } else if (word.contains("=")) {
        settings.put(parts[0], parts[1]);
      } else {
        requests.addAll(
            Collections.nCopies(parts.length > 1 ? Integer.parseInt(parts[1]) : 1, parts[0]));
      }
    }
    return Reference.of(program, new History(settings, edition, requests));
  }
}
