package fleetwarm.app;

import fleetwarm.app.classpath.BuildClasses;
import fleetwarm.app.explain.EntryListing;
import fleetwarm.app.explain.PackIndex;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Onlooker;
import fleetwarm.sharing.cli.Arguments;
import fleetwarm.sharing.cli.CacheOptions;
import fleetwarm.sharing.cli.UsageException;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code fleetwarm inspect}. */
final class InspectCommand {
  /** A stock JVM's entry takes some hundred lines. */
  private static final int MAX_ROUTINES_SHOWN = 3;

  private final CacheOptions cache = new CacheOptions();
  private @Nullable String classPath;
  private @Nullable Hash build;
  private @Nullable String wanted;

  private InspectCommand() {}

  /** Returns the listing of the entries asked for. */
  static String run(Arguments arguments) throws UsageException, IOException, InterruptedException {
    InspectCommand command = new InspectCommand();
    while (!arguments.atEnd()) {
      command.read(arguments.nextOption(), arguments);
    }
    command.cache.check();
    return command.list();
  }

  private void read(@Nullable String option, Arguments arguments) throws UsageException {
    if (option == null && wanted == null) {
      wanted = arguments.operand();
    } else if (option == null) {
      arguments.expectEnd();
    } else if (option.equals("-cp")) {
      classPath = arguments.value();
    } else if (option.equals("--build")) {
      build = hashOrNull(arguments.value());
      if (build == null) {
        throw new UsageException("--build needs a fingerprint of 64 hex digits");
      }
    } else if (option.equals("--name")) {
      cache.setName(arguments.value());
    } else if (!cache.read(option, arguments)) {
      throw arguments.unknownOption();
    }
  }

  private String list() throws UsageException, IOException, InterruptedException {
    if (wanted == null) {
      throw new UsageException("name a routine or an entry");
    }
    if (Stream.of(build != null, classPath != null, !cache.name().isEmpty())
            .filter(given -> given)
            .count()
        != 1) {
      throw new UsageException(
          "name the build, with one of -cp PATH, --name LABEL and --build FINGERPRINT");
    }
    Hash name = hashOrNull(wanted);
    try (CacheAdmin admin = cache.admin()) {
      Hash fingerprint = admin.place(fingerprint(admin));
      Answer.Found found =
          name == null ? fetch(admin, fingerprint, wanted) : admin.fetch(fingerprint, name);
      return found.entries().isEmpty()
          ? search(admin, fingerprint, wanted)
          : EntryListing.of(found, fingerprint);
    }
  }

  private String search(CacheAdmin admin, Hash fingerprint, String part)
      throws IOException, InterruptedException {
    List<String> routines =
        PackIndex.routines(cache, fingerprint).stream()
            .filter(routine -> routine.contains(part))
            .toList();
    if (routines.isEmpty()) {
      throw new IOException(
          "the cache has no entry for "
              + part
              + " in build "
              + fingerprint
              + ". Give part of a routine's name, as 'fleetwarm explain' writes it.");
    }
    StringBuilder text = new StringBuilder();
    if (routines.size() > MAX_ROUTINES_SHOWN) {
      text.append(routines.size() + " routines match. Name one to see its entries:\n");
      routines.forEach(routine -> text.append("  " + routine + "\n"));
      return text.toString();
    }
    for (String routine : routines) {
      text.append(EntryListing.of(fetch(admin, fingerprint, routine), fingerprint));
    }
    return text.toString();
  }

  private Answer.Found fetch(CacheAdmin admin, Hash fingerprint, String routine)
      throws IOException, InterruptedException {
    return admin.fetch(fingerprint, routine, Onlooker.mark(cache.cohort()));
  }

  private Hash fingerprint(CacheAdmin admin)
      throws UsageException, IOException, InterruptedException {
    if (classPath != null) {
      return Hash.wrap(BuildClasses.read(classPath).fingerprint());
    }
    return build != null
        ? build
        : lastNamed(admin.status(cache.name(), /* hurries= */ false), cache.name());
  }

  /** Of several builds with one name, the last to get it counts. */
  private static Hash lastNamed(List<CacheAdmin.NodeAnswer> answers, String name)
      throws IOException {
    List<NodeStatus> statuses =
        answers.stream().map(CacheAdmin.NodeAnswer::status).filter(Objects::nonNull).toList();
    if (statuses.isEmpty()) {
      throw new IOException("no node could answer (" + answers.get(0).problem() + ")");
    }
    List<NodeStatus.Build> named =
        NodeStatus.ofOneCluster(statuses).stream()
            .flatMap(status -> status.builds().stream())
            .filter(each -> each.notes().namedAtS(name) > 0)
            .toList();
    NodeStatus.checkOneService(named, name);
    return named.stream()
        .max(Comparator.comparingLong(each -> each.notes().namedAtS(name)))
        .orElseThrow(
            () -> new IOException("no build is named '" + name + "'; see 'fleetwarm status'"))
        .fingerprint();
  }

  private static @Nullable Hash hashOrNull(String text) {
    return text.matches("\\p{XDigit}{64}") ? Hash.parse(text) : null;
  }
}
