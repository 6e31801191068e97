package fleetwarm.hotspot.instance;

import fleetwarm.client.Address;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.hotspot.fingerprint.Fingerprint;
import fleetwarm.hotspot.fingerprint.Launch;
import fleetwarm.hotspot.install.Tripwires;
import fleetwarm.hotspot.memory.MemoryBudget;
import fleetwarm.hotspot.role.Standing;
import fleetwarm.hotspot.seeder.Rehearsal;
import fleetwarm.hotspot.vm.Conformance;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Outlook;
import fleetwarm.protocol.Run;
import fleetwarm.protocol.Traits;
import fleetwarm.sharing.Division;
import fleetwarm.sharing.cli.UsageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The agent's part of {@code fleetwarm doctor}. The start goes as any other until the build is
 * known. Then this asks the cache as a tool would, prints the verdict, and ends the JVM.
 */
final class Doctor {
  // The launcher has the same numbers.
  private static final int SHARES = 213;
  private static final int DOES_NOT_SHARE = 214;

  private static final List<String> COLLECTORS =
      List.of("UseG1GC", "UseSerialGC", "UseParallelGC", "UseZGC");

  private final Instance instance;
  private final Options options;
  private final Fingerprint build;

  Doctor(Instance instance, Options options, Fingerprint build) {
    this.instance = instance;
    this.options = options;
    this.build = build;
  }

  /** Starts the thread that examines, and never returns. */
  static void await(Thread gate) {
    gate.start();
    try {
      gate.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    Runtime.getRuntime().halt(1);
  }

  /** Never returns. */
  static void refuse(String why, String remedy) {
    end("No: " + why + ".\n" + remedy + ".", DOES_NOT_SHARE);
  }

  private static void end(String verdict, int status) {
    System.out.println(verdict);
    System.out.flush();
    Runtime.getRuntime().halt(status);
  }

  /** Never returns. */
  void examine(Launch launch) throws InterruptedException {
    try {
      requireMainClass(launch.firstClass());
      examineJvm();
      if (!options.cache.namesACache()) {
        refuse("this JVM is fit, but no cache is named", "Give --cache, or set FLEETWARM_CACHE");
      }
      try (CacheAdmin admin = options.cache.admin()) {
        examineCache(admin);
      }
    } catch (IOException | UncheckedIOException | UsageException e) {
      end("No: " + e.getMessage(), DOES_NOT_SHARE);
    }
  }

  private static void requireMainClass(String given) {
    String name = given;
    Module main =
        ModuleLayer.boot().findModule(System.getProperty("jdk.module.main", "")).orElse(null);
    if (main != null && given.equals(main.getName())) {
      name = main.getDescriptor().mainClass().orElse("");
    } else if (main != null) {
      name = given.substring(main.getName().length() + 1);
    }
    try {
      // A source file is run by a class of that module.
      if (!name.startsWith("jdk.compiler.")) {
        Class.forName(name, /* initialize= */ false, ClassLoader.getSystemClassLoader());
      }
    } catch (ClassNotFoundException | LinkageError e) {
      refuse(
          name.isEmpty() ? "the jar has no Main-Class" : "the main class cannot be loaded: " + e,
          "Give the arguments with which plain java starts the service");
    }
  }

  private void examineJvm() {
    System.out.println("JDK: " + build.traits().get("JDK"));
    System.out.println("Processor: " + build.traits().get(Traits.PROCESSOR));
    for (String fault : Conformance.faults()) {
      note("this JDK may share less code, or none: " + fault);
    }
    Tripwires.lay();
    if (Collections.disjoint(VmFlags.given().keySet(), COLLECTORS)) {
      note(
          "the JVM picks its collector by the machine's size, and each makes another build."
              + " Name one, such as -XX:+UseG1GC");
    }
    if (!VmFlags.isGiven("UseTransparentHugePages")
        && !VmFlags.isOn("UseZGC")
        && hostAwaitsAsking()) {
      note(
          "this host gives huge pages only on request. -XX:+UseTransparentHugePages often gains a"
              + " tenth, with or without shared code, but can make all of the heap resident");
    }
    if (build.changedFile() != null) {
      refuse(
          build.changedFile() + " changed as the JVM started, so no other has its build",
          "If it is no part of the code, give --not-code");
    }
  }

  private static boolean hostAwaitsAsking() {
    try {
      return Files.readString(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"))
          .contains("[madvise]");
    } catch (IOException hasNoHugePages) {
      return false;
    }
  }

  private void examineCache(CacheAdmin admin) throws IOException, InterruptedException {
    Hash fingerprint = admin.place(build.get());
    System.out.println("Build: " + fingerprint);
    List<CacheAdmin.NodeAnswer> answers = admin.status();
    Optional<NodeStatus.Build> held = find(answers, fingerprint);
    long entries = held.isPresent() ? held.get().entries() : 0;
    List<Address> answering =
        answers.stream().filter(each -> each.status() != null).map(each -> each.address()).toList();
    Traits traits = Traits.of(build.traits());
    List<Outlook> outlooks = admin.outlooks(answering, fingerprint, options.cache.cohort(), traits);
    if ((held.isPresent() && held.get().notes().revoked())
        || outlooks.stream().anyMatch(Outlook::isRevoked)) {
      refuse("its build is revoked", "Deploy it under a new --name");
    }
    if (isKnownToHaveAStray(admin, fingerprint, held, answering)) {
      String finding = "a seeder of this build has given up, as " + Standing.HAS_STRAY;
      // Those two options leave the fingerprint as it is, so they may be the cure.
      if (options.files.plugins().isEmpty() && options.files.notCode().isEmpty()) {
        refuse(
            finding,
            "Its standard error names the file. Add --code for that, or declare it with"
                + " --plugin-path or --not-code");
      }
      note(finding + ". Check that you have declared the file that its standard error names");
    }
    if (options.autoSeed && !options.seed && outlooks.stream().anyMatch(Outlook::hasGivenUp)) {
      refuse(
          "so many of its seeders have died that the nodes choose no more",
          "Mend the cause, and run 'fleetwarm reseed " + fingerprint + "'");
    }
    if (entries > 0 && !options.seed) {
      end("Yes: the cache has " + entries + " entries for this JVM.", SHARES);
    }
    String lack = "the cache has no code for this build";
    if (entries == 0) {
      lack += "; " + admin.compare(fingerprint, traits);
    }
    if (!options.seed && !options.autoSeed) {
      refuse(
          lack,
          "Give --auto-seed, or start a seeder with the same --name, code, JDK and JVM options");
    } else if (entries == 0) {
      note(lack);
    }
    requireRoom(answers, outlooks);
    rehearse();
    end("Yes: this JVM can seed its build, and later ones then get its code.", SHARES);
  }

  private static void requireRoom(List<CacheAdmin.NodeAnswer> answers, List<Outlook> outlooks) {
    List<NodeStatus> heard =
        answers.stream().map(CacheAdmin.NodeAnswer::status).filter(Objects::nonNull).toList();
    String why = Outlook.whyNoRoom(heard, outlooks);
    if (!why.isEmpty()) {
      refuse(
          "the cache would not save this JVM's code, as " + why,
          "Retire builds to make room, or raise the nodes' limit");
    }
  }

  /** Only a service at work meets a stray, so this goes by what the build's seeders have told. */
  private boolean isKnownToHaveAStray(
      CacheAdmin admin, Hash fingerprint, Optional<NodeStatus.Build> held, List<Address> answering)
      throws InterruptedException {
    Stream<String> ofLastRun =
        held.stream()
            .flatMap(own -> own.notes().runs(options.release).stream().limit(1))
            .map(Run::detail);
    Stream<String> ofRunning =
        admin.census(answering).stream()
            .flatMap(census -> census.groups().stream())
            .filter(group -> group.fingerprint().equals(fingerprint))
            .map(Census.Group::state);
    return Stream.concat(ofLastRun, ofRunning).anyMatch(told -> told.contains(Standing.HAS_STRAY));
  }

  private static Optional<NodeStatus.Build> find(
      List<CacheAdmin.NodeAnswer> answers, Hash fingerprint) {
    List<NodeStatus> ready = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    for (CacheAdmin.NodeAnswer answer : answers) {
      NodeStatus status = answer.status();
      if (status != null && status.ready()) {
        ready.add(status);
      } else {
        problems.add(status == null ? answer.problem() : answer.address() + ": " + status.state());
      }
    }
    if (ready.isEmpty()) {
      refuse(
          "no node serves this JVM (" + String.join("; ", problems) + ")",
          "Check the addresses and the key, and that 'fleetwarm status' shows the nodes");
    }
    return NodeStatus.ofOneCluster(ready).stream()
        .flatMap(status -> status.builds().stream())
        .filter(held -> held.fingerprint().equals(fingerprint))
        .reduce(NodeStatus.Build::and);
  }

  private void rehearse() throws IOException {
    if (!options.cache.key().mayPublish()) {
      refuse("this JVM cannot seed with a reader's key", "Give it one that may publish");
    }
    Division alone = new Division(options.cache.cohort(), /* divides= */ false);
    Rehearsal.run(
        Work.setup(
            instance,
            options,
            build.withCoverage(),
            alone,
            new Standing(
                (unable, why) ->
                    refuse("this JVM cannot seed: " + why, "Change that, or let another JVM seed")),
            new MemoryBudget()),
        new Work.Wake(instance));
  }

  private static void note(String text) {
    System.out.println("Note: " + text + ".");
  }
}
