package fleetwarm.lab.fuzz.generator;

import fleetwarm.lab.fuzz.program.History;
import fleetwarm.lab.fuzz.program.Scenario;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Turns a seed into small services that meet archives, agents and the instance's own compilers.
 * Only the stock JVM gets them.
 *
 * <p>A sketch's sections are the service, the step that it takes for each job, and one job. A
 * number sign is the job's number. Each further section is a word, and the texts that may stand for
 * it.
 */
public final class Sketches {
  /** The request on which an agent's changes show. Plain java's intrinsics skip those. */
  public static final String ODD = "odd";

  private static final int JOBS = 6;

  private final Dice dice;
  private final List<String> sections;

  private Sketches(long seed, String sketch) {
    dice = new Dice(seed);
    sections = List.of(Generator.resource(sketch).split("----\n", -1));
  }

  /**
   * The consumer comes late to what the publisher does at once. Either may load its plugins anew.
   */
  public static Scenario plugins(long seed) {
    Sketches sketch = new Sketches(seed, "plugins.txt");
    List<String> again = sketch.dice.percent(30) ? List.of("load") : List.of();
    return sketch.scenario(
        List.of(List.of("load"), sketch.many("call all"), again, sketch.many("call all")),
        List.of(List.of("load"), sketch.many("call"), again, List.of("call", "call all")));
  }

  public static Scenario callers(long seed) {
    Sketches sketch = new Sketches(seed, "callers.txt");
    List<List<String>> requests =
        List.of(sketch.many("call"), List.of(ODD), sketch.many("call"), List.of(ODD));
    return sketch.scenario(requests, requests);
  }

  public static Scenario strays(long seed) {
    Sketches sketch = new Sketches(seed, "strays.txt");
    return sketch.scenario(
        List.of(sketch.many("call"), sketch.many("call")),
        List.of(List.of("first", "first"), sketch.many("heat astray"), List.of("fail")));
  }

  private List<String> many(String request) {
    return Collections.nCopies(dice.between(6, 9), request);
  }

  private Scenario scenario(List<List<String>> publisher, List<List<String>> consumer) {
    StringBuilder steps = new StringBuilder();
    StringBuilder jobs = new StringBuilder();
    for (int job = 0; job < JOBS; job++) {
      steps.append(filled(sections.get(1), job));
      jobs.append(filled(sections.get(2), job));
    }
    return new Scenario(
        sections.get(0).replace("STEPS", steps) + jobs, history(publisher), history(consumer));
  }

  private String filled(String text, int job) {
    StringBuilder filled = new StringBuilder(text);
    for (String section : sections.subList(3, sections.size())) {
      List<String> lines = section.lines().toList();
      String word = lines.get(0);
      for (int at = filled.indexOf(word); at >= 0; at = filled.indexOf(word)) {
        filled.replace(at, at + word.length(), dice.pick(lines.subList(1, lines.size())));
      }
    }
    return filled.toString().replace("#", "" + job);
  }

  private static History history(List<List<String>> parts) {
    List<String> requests = new ArrayList<>();
    parts.forEach(requests::addAll);
    return new History(Map.of(), Outline.EDITIONS.get(0), requests);
  }
}
