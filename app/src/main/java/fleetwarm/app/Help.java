package fleetwarm.app;

/** What {@code --help} prints. It is a class of its own so that other starts never load it. */
final class Help {
  private static final String OVERVIEW =
      """
      Usage: fleetwarm COMMAND [OPTIONS]
             fleetwarm --version

      A shared cache of optimized code: a fresh instance starts on what its twins compiled.

      Services on the stock JVM
        java      Start any Java service on JDK 25 or 21, with shared machine code.
        doctor    Say whether a java command line will get code, and what to change.
        explain   Ask a running instance why routines are cold.

      The cache
        node      Run one cache node.
        cluster   Run a whole cache on this machine.
        relay     Download each pack once for a host or a zone.
        status    Show the nodes and the builds that they hold.
        savings   Show what shared code saves each build, as measured.
        members   Show the cache's members, or add or remove some.
        await     Wait until a named build is seeded.
        vouch     Say that a running seeder has had its traffic.
        inspect   Print a cached entry's code and claims.
        retire    Remove a build's entries.
        expire    Retire each service's old builds, by a policy.
        pin       Keep a build from being retired. 'unpin' undoes it.
        reseed    Have a build seeded again, while its instances keep their code.
        revoke    Take a build's shared code out of all running instances, for good.
        keygen    Create a fleet key.

      Programs on fleetwarm's own small runtime, which runs only a part of Java
        run       Run a program.
        replay    Answer each line of standard input with a service.
        serve     Answer HTTP requests with a service.
        check     List what a build needs and an instance would not find.
        prepare   Do once, in an image, the work that would slow every start.

      Other
        demo      Show a cache-free and a warm start side by side.
        lab       Benchmarks, rollouts and fault tests.

      'fleetwarm COMMAND --help' gives options and examples. New here? Try 'fleetwarm demo'.
      """;

  private static final String KEY_OPTION =
      """
        --key-file FILE        The service's key. Default: FLEETWARM_KEY_FILE, else
                               fleetwarm/fleet.key in XDG_CONFIG_HOME or ~/.config.
      """;

  private static final String INSTANCE_OPTIONS =
      """
        -cp PATH               The build: folders, jars or FOLDER/*, joined by ':'. Default: '.'.
        --plugin-path PATH     Searched after the build. Not part of the fingerprint.
        -Dname=value           A setting, for System.getProperty.
        --cache HOST:PORT,...  The cache nodes. Default: FLEETWARM_CACHE, else no cache.
      """
          + KEY_OPTION
          + """
            --cohort NAME          The traffic mix that this instance expects. 'await' needs each one seeded.
            --name LABEL           The release's name. Only instances with the same name share code.
            --seed                 At exit, wait until all code is saved; exit with 1 after 15 s without progress.
                                   'await' passes after an exit with 0 of run or replay, or else:
            --while COMMAND        once this shell command, which sends the traffic, ends with 0;
            --requests N           once so many requests are answered.
            --run ID               Tells this seeder from earlier ones, for 'await'. Default: FLEETWARM_RUN.
            --public PATTERN       Let shared code hold what is computed from these settings or
                                   variables ('*' is a wildcard), or the statics of CLASS or
                                   CLASS.FIELD. May be repeated. Default: nothing from outside.
            --interpret-only       Use no optimized code, and no cache.
            --stats FILE           Write statistics as JSON at exit, also after SIGTERM.
          """;

  private static final String RUN =
      """
      Usage: fleetwarm run [OPTIONS] MAIN [ARG...]

      Runs the class MAIN's 'public static void main(String[])'. The exit status is as under java.

      Options:
      %s
      Examples:
        fleetwarm run -cp classes com.example.Report 2026
        fleetwarm run -cp report.jar --cache cache-0:7400,cache-1:7400,cache-2:7400 Report
      """;

  private static final String REPLAY =
      """
      Usage: fleetwarm replay [OPTIONS] SERVICE

      Hands each line of standard input (UTF-8) to the class SERVICE's
      'public static String handle(String)', and prints each response as a line.
      A throwable that escapes prints '! ' and its class name.

      Options:
      %s
      Examples:
        fleetwarm replay -cp pay.jar com.example.Pay < requests > responses
        fleetwarm replay -cp pay.jar --cache a:7400,b:7400,c:7400 --stats s.json Pay < requests
      """;

  private static final String SERVE =
      """
      Usage: fleetwarm serve [OPTIONS] --listen HOST:PORT SERVICE

      Hands the body of each POST /handle to the class SERVICE's
      'public static String handle(String)'. Also answers GET /live, /ready and /metrics.

      Options:
        --listen HOST:PORT     The address to serve on. Port 0 picks a free one.
      %s
      Example:
        fleetwarm serve -cp pay.jar --cache a:7400,b:7400,c:7400 --listen 127.0.0.1:8080 Pay
        curl --data-binary 'a request' http://127.0.0.1:8080/handle
      """;

  private static final String JAVA =
      """
      Usage: fleetwarm java [OPTIONS] -- JAVA_ARGUMENT...

      Runs the java of JAVA_HOME or PATH with those arguments, on machine code that a seeder of the
      same build has compiled. That takes JDK 25 or 21 on Linux x86-64; others run as plain java.
      Standard streams, signals and the exit status are the JVM's.

      Options:
        --cache HOST:PORT,...  The cache nodes. Default: FLEETWARM_CACHE.
      %s  --auto-seed            Take shared code, or seed if the cache chooses this instance. Give
                               every instance this option and a key that may publish.
        --seed                 Publish what this JVM compiles, and take no shared code. Give it the
                               service's key, real traffic, and the same JVM options as the instances.
        --name LABEL           The release's name. Only JVMs with the same name share code.
        --cohort NAME          The traffic mix that this instance expects. 'await' needs each one seeded.
        --relay HOST:PORT      Read packs through a relay. Default: FLEETWARM_RELAY.
        --public PATTERN       Let a seeder's code hold the values of the statics of CLASS or
                               CLASS.FIELD ('*' is a wildcard), and share CLASS even if it is
                               generated or woven. May be repeated.
        --code PATH            A jar or folder with code that the service loads by itself, to be
                               part of the build's fingerprint and so be shared. May be repeated.
                               A seeder gives up at a class from any other file, unless one of the
                               next two names it.
        --plugin-path PATH     A jar or folder that may differ between instances of the build. Its
                               code is shared where the classes are the same. May be repeated.
        --not-code PATH        A file or folder that is no part of the build, such as one of
                               compiled JSPs. Its code is not shared. May be repeated.
        --controls PERCENT     The share of starts that take no shared code, for 'fleetwarm savings'
                               to compare with. Without it, the instance is not measured.
        --metrics HOST:PORT    Offer the statistics to Prometheus.
        --stats FILE           Write statistics as JSON at exit, also after SIGTERM.

      'await' passes once a seeder has one of these kinds of evidence, or 'fleetwarm vouch' has run:
        --while COMMAND        This shell command, which sends the traffic, has ended with 0.
        --requests N           The service has counted so many requests, on the page of
        --counter URL[#NAME]   this URL, which is a number or has the Prometheus metric NAME.
                               Also without --requests, it gives 'savings' its unit of work.
        --batch                The program has exited with 0.
      These tell the seeder from others:
        --run ID               From earlier ones of its name, for 'await'. Default: FLEETWARM_RUN.
        --program WORDS        From probes and build steps that inherit its options: its main class
                               or jar, and its arguments, with commas between. '*' is any rest.

      More options may stand in FLEETWARM_OPTIONS, with quotes around a value that has spaces.

      Examples:
        fleetwarm java --auto-seed -- -XX:+UseG1GC -jar shop.jar
        fleetwarm java --seed --name v42 --run 1187 --while ./load.sh -- -XX:+UseG1GC -jar shop.jar
        fleetwarm java -- -XX:+UseG1GC -jar shop.jar
      """;

  private static final String EXPLAIN =
      """
      Usage: fleetwarm explain [OPTIONS] (--instance HOST:PORT | --pid PID) [ROUTINE]

      Asks a running instance why routines are not on cached code: which claim waits or
      broke, what it expected, and what that process has. ROUTINE is any part of a name.
      Without it, shows the hottest routines that are interpreted. Either way it ends with the
      claims that keep cached code from the most routines.

      Options:
        --instance HOST:PORT   The --listen address of a 'fleetwarm serve'.
        --pid PID              The process of a 'fleetwarm java' on this machine. Needs no key.
      %s
      Examples:
        fleetwarm explain --instance 127.0.0.1:8080
        fleetwarm explain --instance 127.0.0.1:8080 Fees.of
      """;

  private static final String CHECK =
      """
      Usage: fleetwarm check [-cp PATH] [--plugin-path PATH]

      Loads, verifies and links every class without running any. Lists each class, field and method
      that the guest library lacks, that is missing, or that has changed since its user was
      compiled, with the routines that want it. The exit status is 1 if there is any.

      Options:
        -cp PATH               The build: folders, jars or FOLDER/*, joined by ':'. Default: '.'.
        --plugin-path PATH     Plugins to check against that build.

      Example:
        fleetwarm check -cp pay.jar --plugin-path 'plugins/*'
      """;

  private static final String INSPECT =
      """
      Usage: fleetwarm inspect [OPTIONS] (ROUTINE | ENTRY)

      Prints the code and the claims of a routine's cached entries, or of the entry with that hash.
      ROUTINE is any part of a name; if many match, they are listed. For a build that runs under
      'fleetwarm java', give --name or --build, and set JAVA_HOME to a JDK 25.

      Options:
        -cp PATH               A build with no name, by its classes, as 'run', 'replay' or 'serve' here.
        --name LABEL           The build, by the name that its instances gave it.
        --build FINGERPRINT    The build, as 'fleetwarm status --json' or --stats gives it.
        --cache HOST:PORT,...  The cache nodes. Default: FLEETWARM_CACHE.
        --cohort NAME          List this traffic mix's entries first.
      %s
      Examples:
        fleetwarm inspect --cache 127.0.0.1:7400 -cp pay.jar 'com.example.Fees.of(J)J'
        fleetwarm inspect --cache 127.0.0.1:7400 --name shop-1.4.2 Cart.add
      """;

  private static final String DOCTOR =
      """
      Usage: fleetwarm doctor [OPTIONS] -- JAVA_ARGUMENT...

      Says whether 'fleetwarm java' with the same words, here and now, would get shared code or
      seed. If not, it names the cause and what to change, and exits with 1.

      It starts that very JVM, with any other agents, and ends it before main. It changes nothing
      in the cache. The options are those of 'fleetwarm java'.

      Example:
        fleetwarm doctor --auto-seed -- -XX:+UseG1GC -jar shop.jar
      """;

  private static final String PREPARE =
      """
      Usage: fleetwarm prepare [-cp PATH]

      Makes the class-data archive for this JDK and this installation, or mends it, and prints its
      path. Instances start faster with it. Run it when you install, or in the build of an image;
      otherwise the first instance does without, and makes it in idle time.

      Options:
        -cp PATH               Also read and fingerprint this build, and print where it is kept.
                               An instance with the same -cp then reads only the classes it uses.

      Examples:
        JAVA_HOME=/usr/lib/jvm/temurin-25-jdk /opt/fleetwarm/fleetwarm prepare
        fleetwarm prepare -cp '/app/pay.jar:/app/lib/*'
      """;

  private Help() {}

  static String of(String command) {
    return switch (command) {
      case "java" -> JAVA.replace("%s", KEY_OPTION);
      case "run" -> RUN.replace("%s", INSTANCE_OPTIONS);
      case "replay" -> REPLAY.replace("%s", INSTANCE_OPTIONS);
      case "serve" -> SERVE.replace("%s", INSTANCE_OPTIONS);
      case "explain" -> EXPLAIN.replace("%s", KEY_OPTION);
      case "inspect" -> INSPECT.replace("%s", KEY_OPTION);
      case "doctor" -> DOCTOR;
      case "check" -> CHECK;
      case "prepare" -> PREPARE;
      default -> OVERVIEW;
    };
  }
}
