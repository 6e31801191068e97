package com.example.kernels;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Answers {@code names} with those of all kernels, and {@code NAME FROM BATCHES} with a checksum of
 * so many batches of calls.
 */
public final class Main {
  private static final List<Class<?>> GROUPS =
      List.of(
          ArrayKernels.class,
          CallKernels.class,
          FaultKernels.class,
          IdiomKernels.class,
          LibraryKernels.class,
          NumberKernels.class,
          QueueKernels.class,
          TextKernels.class,
          TrafficKernels.class);

  private final SortedMap<String, Class<? extends Kernel>> types = new TreeMap<>();
  private final Map<String, Kernel> kernels = new HashMap<>();

  private Main() {
    for (Class<?> group : GROUPS) {
      for (Class<?> member : group.getDeclaredClasses()) {
        if (Kernel.class.isAssignableFrom(member)) {
          types.put(member.getSimpleName(), member.asSubclass(Kernel.class));
        }
      }
    }
  }

  public static void main(String[] arguments) throws IOException {
    var service = new Main();
    var in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = in.readLine(); line != null; line = in.readLine()) {
      System.out.println(service.answer(line.split(" ")));
    }
  }

  private String answer(String[] words) {
    if (words[0].equals("names")) {
      return String.join(" ", types.keySet());
    }
    Kernel kernel = kernels.computeIfAbsent(words[0], this::create);
    int from = Integer.parseInt(words[1]);
    long sum = 0;
    for (int left = Integer.parseInt(words[2]); left > 0; left--, from += 64) {
      sum = 31 * sum + kernel.batch(from);
    }
    return Long.toString(sum);
  }

  private Kernel create(String name) {
    try {
      return types.get(name).getDeclaredConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
