package fleetwarm.hotspot.receiver;

import fleetwarm.hotspot.install.ClassLookout;
import fleetwarm.hotspot.install.MethodLookout;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.Routine;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.Digest;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.sharing.Sharing;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Finds the methods that routines stand for, as the service loads their classes. */
final class Search {
  /** Calls that make a method worth its install. Nothing is checked for one that never runs. */
  private static final int IN_USE = 2;

  private static final int END = -1;

  private final MethodLookout unused;
  private final Map<String, ClassLookout> byLoader = new HashMap<>();

  /** For each class that is awaited, its routine that arrived last. */
  private LongMap<int[]> lastOfClass = new LongMap<>();

  /** For each routine, the one of its class that arrived before, or {@link #END}. */
  private int[] earlier = new int[1024];

  /** The methods that make lambdas which have routines. */
  private final MethodLookout makers = new MethodLookout();

  /** Routines of lambdas whose makers have run, but not their sites. */
  private final ArrayDeque<Unmade> unmade = new ArrayDeque<>();

  private boolean lacksLoaders = true;

  private record Unmade(int number, Name name) {}

  /** Each method that is found goes into {@code unused}. */
  Search(MethodLookout unused) {
    this.unused = unused;
  }

  void add(int number, Routine routine) {
    if (number >= earlier.length) {
      earlier = Arrays.copyOf(earlier, 2 * number);
    }
    long key = keyOf(routine);
    int[] last = lastOfClass.get(key);
    if (last == null) {
      last = new int[] {END};
      lastOfClass.put(key, last);
    }
    if (last[0] == END) {
      ClassLookout lookout = byLoader.get(routine.loader());
      if (lookout == null) {
        lookout = new ClassLookout();
        byLoader.put(routine.loader(), lookout);
        lacksLoaders = true;
      }
      lookout.add(routine.className(), number);
    }
    for (int known = last[0]; known != END; known = earlier[known]) {
      if (known == number) {
        return;
      }
    }
    earlier[number] = last[0];
    last[0] = number;
  }

  /** Tells whether any routine has been of a loader with this label. */
  boolean knows(String label) {
    return byLoader.containsKey(label);
  }

  /** Tells whether the last look met a label that stood for no loader, or none at all. */
  boolean lacksLoaders() {
    return lacksLoaders;
  }

  /** Forgets all routines. */
  void clear() {
    for (ClassLookout lookout : byLoader.values()) {
      lookout.clear();
    }
    lastOfClass = new LongMap<>();
    makers.clear();
    unmade.clear();
  }

  /** Returns how many classes and lambdas have come. It also wakes the claims that await one. */
  int look(Sharing<World> sharing, World world) {
    world.awaited.look(System.nanoTime());
    int arrivals = 0;
    lacksLoaders = byLoader.isEmpty();
    for (Map.Entry<String, ClassLookout> each : byLoader.entrySet()) {
      VmLoader loader = world.vm.loaders.labelled(each.getKey());
      lacksLoaders |= loader == null;
      int due = loader == null ? 0 : each.getValue().look(loader);
      for (int i = 0; i < due; i++) {
        findMethods(each.getValue().number(i), sharing, world);
      }
      arrivals += due;
    }
    for (int i = 0, due = makers.look(); i < due; i++) {
      findLambda(new Unmade(makers.number(i), routine(makers.number(i), sharing).name()), world);
    }
    // Most of these are on paths that this instance does not take, so they take turns.
    for (int turns = Math.min(unmade.size(), 8); turns > 0; turns--) {
      findLambda(unmade.remove(), world);
    }
    return arrivals;
  }

  private void findMethods(int first, Sharing<World> sharing, World world) {
    Routine ofClass = routine(first, sharing);
    int[] last = Objects.requireNonNull(lastOfClass.get(keyOf(ofClass)));
    VmClass type = world.classOf(ofClass.anchor());
    for (int number = last[0]; type != null && number != END; number = earlier[number]) {
      Routine routine = number == first ? ofClass : routine(number, sharing);
      if (routine.isOfForm()) {
        // Its member may be a field or abstract, and so count no calls.
        unmade.add(new Unmade(number, routine.name()));
        continue;
      }
      VmMethod method = routine.memberIn(type);
      if (method != null && routine.isOfLambda()) {
        makers.awaitCalls(method.id(), number, 1);
      } else if (method != null) {
        unused.awaitCalls(method.id(), number, IN_USE);
      }
    }
    last[0] = END;
  }

  private void findLambda(Unmade lambda, World world) {
    if (world.resolve(lambda.name) instanceof VmMethod method) {
      unused.awaitCalls(method.id(), lambda.number, IN_USE);
    } else {
      unmade.add(lambda);
    }
  }

  private static Routine routine(int number, Sharing<World> sharing) {
    return Objects.requireNonNull(Routine.parse(sharing.routine(number)));
  }

  private static long keyOf(Routine routine) {
    return Digest.mix(Digest.of(routine.className()), routine.loader().hashCode());
  }
}
