package fleetwarm.node.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Simulated time, and the one source of chance. */
final class World {
  private record Event(long atMs, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return atMs != other.atMs ? Long.compare(atMs, other.atMs) : Long.compare(order, other.order);
    }
  }

  final SplittableRandom random;
  final Bug bug;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Consumer<String> trace;
  private long nowMs;
  private long order;

  World(long seed, Bug bug, Consumer<String> trace) {
    this.random = new SplittableRandom(seed);
    this.bug = bug;
    this.trace = trace;
  }

  long nowMs() {
    return nowMs;
  }

  void after(long delayMs, Runnable action) {
    events.add(new Event(nowMs + delayMs, order++, action));
  }

  void runFor(long ms) {
    long endMs = nowMs + ms;
    while (!events.isEmpty() && events.peek().atMs() <= endMs) {
      Event event = events.poll();
      nowMs = event.atMs();
      event.action().run();
    }
    nowMs = endMs;
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  /** From 0 to the bound, and as often tiny as large. */
  long skewed(long bound) {
    return (long) Math.pow((double) bound + 1, random.nextDouble()) - 1;
  }

  <T> T anyOf(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  <T> List<T> shuffled(List<T> items) {
    List<T> shuffled = new ArrayList<>(items);
    Collections.shuffle(shuffled, new Random(random.nextLong()));
    return shuffled;
  }

  void trace(String line) {
    trace.accept(nowMs + " ms: " + line);
  }
}
