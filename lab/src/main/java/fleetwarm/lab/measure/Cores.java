package fleetwarm.lab.measure;

import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides this process's cores between timed instances, and the harness with its nodes. Pinning
 * needs Linux; elsewhere there are no cores to divide, and instances run unpinned.
 */
public final class Cores {
  /** The slot of an instance that is not timed, and so may use every core to be done sooner. */
  public static final int ALL = -1;

  private final List<Integer> allowed;
  private final List<Integer> forInstances;
  private final List<Integer> forHarness;

  private Cores(List<Integer> forInstances, List<Integer> allowed) {
    this.allowed = allowed;
    this.forInstances = forInstances;
    List<Integer> rest = allowed.stream().filter(core -> !forInstances.contains(core)).toList();
    this.forHarness = rest.isEmpty() ? allowed : rest;
  }

  /**
   * Gives instances the cores in a list such as {@code 2,4-7}. Without a list they get the last
   * {@code wanted} cores, less an eighth of all, or one, for the harness.
   */
  public static Cores divide(@Nullable String list, int wanted) {
    List<Integer> allowed =
        Usage.status(ProcessHandle.current().pid(), "Cpus_allowed_list")
            .map(Cores::parse)
            .orElse(List.of());
    if (list == null) {
      int spare = allowed.size() > 1 ? Math.max(1, allowed.size() / 8) : 0;
      int first = Math.max(spare, allowed.size() - wanted);
      return new Cores(allowed.subList(first, allowed.size()), allowed);
    }
    return new Cores(among(allowed, list), allowed);
  }

  /** Moves this process, and so all that it starts unpinned, off the instances' cores. */
  public void stepAside() throws IOException, InterruptedException {
    if (!forInstances.isEmpty()) {
      move(forHarness, "--all-tasks", Long.toString(ProcessHandle.current().pid()));
    }
  }

  /** Moves a running process to the instances' cores. */
  void takeProcess(long pid) throws IOException, InterruptedException {
    move(forInstances, "--all-tasks", Long.toString(pid));
  }

  void takeThread(String id) throws IOException, InterruptedException {
    move(forInstances, "--cpu-list", id);
  }

  /** Cuts the instances' cores into equal parts, in each of which {@link #ALL} means that part. */
  public List<Cores> split(int parts) {
    if (count() % parts != 0) {
      throw new LabException(
          "cannot divide cores " + forInstances + " into " + parts + " equal parts");
    }
    int size = forInstances.size() / parts;
    return IntStream.range(0, parts)
        .mapToObj(part -> only(forInstances.subList(part * size, (part + 1) * size)))
        .toList();
  }

  /** The first so many of the instances' cores. */
  public Cores first(int count) {
    return only(forInstances.subList(0, count));
  }

  /** The instances' cores less the first so many. */
  public Cores without(int count) {
    return only(forInstances.subList(count, forInstances.size()));
  }

  /** Those in a list, or else the harness's last so many. {@link #ALL} means just these. */
  public Cores spare(@Nullable String list, int wanted) {
    int end = forHarness.size();
    return only(
        list == null ? forHarness.subList(Math.max(0, end - wanted), end) : among(allowed, list));
  }

  /** All that this process could use at first. */
  public Cores everyOne() {
    return only(allowed);
  }

  /** The instances' cores, which are none if they are not pinned. */
  public List<Integer> numbers() {
    return forInstances;
  }

  /** How many cores the instances have. */
  public int count() {
    return Math.max(1, forInstances.size());
  }

  /** The words that pin a command to a core. Slots go round the instances' cores. */
  public List<String> pin(int slot) {
    if (forInstances.isEmpty()) {
      return List.of();
    }
    List<Integer> cores = slot == ALL ? allowed : List.of(forInstances.get(slot % count()));
    return List.of("taskset", "--cpu-list", join(cores));
  }

  /** The words that let a command use all of the instances' cores, and no others. */
  public List<String> pinToAll() {

    return forInstances.isEmpty()
        ? List.of()
        : List.of("taskset", "--cpu-list", join(forInstances));
  }

  @Override
  public String toString() {
    if (forInstances.isEmpty()) {
      return "instances are not pinned";
    }
    return "instances on cores "
        + forInstances
        + ", the harness on "
        + forHarness.size()
        + " cores";
  }

  static Cores only(List<Integer> cores) {
    return new Cores(cores, cores);
  }

  private static List<Integer> among(List<Integer> allowed, String list) {
    List<Integer> chosen = parse(list);
    if (chosen.isEmpty() || !allowed.containsAll(chosen)) {
      throw new LabException("cannot use cores " + list + ": this process may use " + allowed);
    }
    return chosen;
  }

  /** It may complain of a thread that has just ended, and still moves the others. */
  private static void move(List<Integer> cores, String option, String id)
      throws IOException, InterruptedException {
    if (!cores.isEmpty()) {
      new ProcessBuilder("taskset", option, "--pid", "--cpu-list", join(cores), id)
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .redirectError(ProcessBuilder.Redirect.DISCARD)
          .start()
          .waitFor();
    }
  }

  private static String join(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  private static List<Integer> parse(String list) {
    List<Integer> cores = new ArrayList<>();
    for (String range : list.split(",")) {
      if (!range.matches("[0-9]{1,4}(-[0-9]{1,4})?")) {
        throw new LabException("'" + list + "' is not a list of cores such as 2,4-7");
      }
      String[] ends = range.split("-");
      IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
          .forEach(cores::add);
    }
    return cores;
  }
}
