package fleetwarm.app;

import fleetwarm.app.classpath.BuildClasses;
import fleetwarm.app.explain.EntryListing;
import fleetwarm.client.CacheAdmin;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Hash;
import fleetwarm.sharing.cli.Arguments;
import fleetwarm.sharing.cli.CacheOptions;
import fleetwarm.sharing.cli.UsageException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** {@code fleetwarm inspect}. */
final class InspectCommand {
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
    } else if (!cache.read(option, arguments)) {
      throw arguments.unknownOption();
    }
  }

  private String list() throws UsageException, IOException, InterruptedException {
    if (wanted == null) {
      throw new UsageException("name a routine or an entry");
    }
    Hash fingerprint = fingerprint();
    Hash name = hashOrNull(wanted);
    try (CacheAdmin admin = cache.admin()) {
      Answer.Found found =
          name == null
              ? admin.fetch(fingerprint, wanted, cache.cohort())
              : admin.fetch(fingerprint, name);
      if (found.entries().isEmpty()) {
        throw new IOException(
            "the cache has no entry for "
                + wanted
                + " in build "
                + fingerprint
                + ". Write a routine's name as 'fleetwarm explain' does.");
      }
      return EntryListing.of(found, fingerprint);
    }
  }

  private Hash fingerprint() throws UsageException, IOException {
    if (build != null && classPath == null) {
      return build;
    }
    if (classPath != null && build == null) {
      return Hash.wrap(BuildClasses.read(classPath).fingerprint());
    }
    throw new UsageException("name the build, with either -cp PATH or --build FINGERPRINT");
  }

  private static @Nullable Hash hashOrNull(String text) {
    return text.matches("\\p{XDigit}{64}") ? Hash.parse(text) : null;
  }
}
