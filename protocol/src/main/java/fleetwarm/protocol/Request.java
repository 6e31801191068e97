package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a client asks of a node. Any request may get {@link Answer.Refused}. None does harm if it is
 * repeated.
 */
public sealed interface Request {
  /** The path to which a sealed request is posted. */
  String PATH = "/cache";

  void write(ByteWriter out);

  /** A request about one build, which only a key with that build in its {@link Scope} may make. */
  sealed interface OfBuild extends Request {
    Hash fingerprint();
  }

  /** Reads a whole request, or throws {@link MalformedException}. */
  static Request decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int kind = in.u8();
    Request request =
        switch (kind) {
          case Publish.KIND -> Publish.read(in);
          case Follow.KIND -> Follow.read(in);
          case FetchRoutine.KIND -> FetchRoutine.read(in);
          case FetchName.KIND -> new FetchName(Hash.read(in), Hash.read(in));
          case Report.KIND -> Report.read(in);
          case Status.KIND -> new Status(in.remaining() == 0 ? "" : in.string());
          case StatusPage.KIND -> new StatusPage(Fields.readFlag(in) ? Hash.read(in) : null);
          case Retire.KIND -> Retire.read(in);
          case Nearest.KIND -> new Nearest(Hash.read(in), Traits.parse(in.string()));
          case AskPresence.KIND -> AskPresence.read(in);
          case AskOutlook.KIND ->
              new AskOutlook(Hash.read(in), Fields.readCohort(in), Traits.parse(in.string()));
          case TakeCensus.KIND -> new TakeCensus();
          case ListFollowers.KIND -> new ListFollowers();
          case ListConfirmations.KIND -> new ListConfirmations(Hash.read(in));
          case Bid.KIND -> Bid.read(in);
          case Members.KIND -> Members.read(in);
          case Inherit.KIND -> Inherit.read(in);
          case Measure.KIND -> new Measure(Hash.read(in), Measurement.read(in));
          case AskSavings.KIND -> new AskSavings();
          default -> throw new MalformedException("no request is of kind " + kind);
        };
    in.expectEnd();
    return request;
  }

  /**
   * Stores entries of one build, but only while it is in this {@code epoch}: a request that was
   * held up or recorded cannot undo a retirement. It is answered by {@link Answer.Published}. The
   * first request carries the chunks that are likely new, and a second one what the node lacks.
   */
  record Publish(Hash fingerprint, long epoch, List<Entry> entries, List<Chunk> chunks)
      implements OfBuild {
    static final int KIND = 8;

    public Publish {
      for (Entry entry : entries) {
        if (!entry.label().fingerprint().equals(fingerprint)) {
          throw new MalformedException("a publish holds entries of more than one build");
        }
      }
    }

    static Publish read(ByteReader in) {
      return new Publish(
          Hash.read(in), in.natural(), Fields.readEntries(in), Fields.readChunks(in));
    }

    @Override
    public void write(ByteWriter out) {
      fingerprint.write(out.u8(KIND));
      Fields.writeEntries(out.unsigned(epoch), entries);
      Fields.writeChunks(out, chunks);
    }
  }

  /**
   * Reads the boot pack (from {@link Cursor#START}) or the feed; answered by {@link
   * Answer.Segments}. A node with nothing new holds the request for up to {@code waitMs}; see
   * {@link Heartbeat}.
   *
   * @param state a {@link Phrase} for the {@link Census}, or the empty string
   */
  record Follow(Hash fingerprint, String cohort, Cursor cursor, int waitMs, String state)
      implements OfBuild {
    static final int KIND = 2;

    public Follow(Hash fingerprint, String cohort, Cursor cursor, int waitMs) {
      this(fingerprint, cohort, cursor, waitMs, "");
    }

    /** The same with a wait of at most so long. */
    public Follow within(int mostMs) {
      return new Follow(fingerprint, cohort, cursor, Math.min(waitMs, mostMs), state);
    }

    static Follow read(ByteReader in) {
      Hash fingerprint = Hash.read(in);
      String cohort = Fields.readCohort(in);
      long chain = in.unsigned();
      byte[] position = Fields.readPosition(in);
      int waitMs = in.below(Heartbeat.LONGEST_WAIT_MS + 1);
      String state = in.remaining() == 0 ? "" : Phrase.of(in.string());
      Variants had = in.remaining() == 0 ? Variants.NONE : Variants.read(in);
      return new Follow(fingerprint, cohort, new Cursor(chain, position, had), waitMs, state);
    }

    @Override
    public void write(ByteWriter out) {
      fingerprint.write(out.u8(KIND));
      out.string(cohort).unsigned(cursor.chain()).bytes(cursor.position()).unsigned(waitMs);
      if (!cursor.had().isEmpty()) {
        cursor.had().write(out.string(state));
      } else if (!state.isEmpty()) {
        out.string(state);
      }
    }
  }

  /**
   * Asks for up to {@code limit} entries of a routine, the best for the cohort first; answered by
   * {@link Answer.Found}.
   */
  record FetchRoutine(Hash fingerprint, String routine, String cohort, int limit)
      implements OfBuild {
    static final int KIND = 3;

    static FetchRoutine read(ByteReader in) {
      return new FetchRoutine(
          Hash.read(in), in.string(), Fields.readCohort(in), in.below(Limits.MESSAGE_ENTRIES + 1));
    }

    @Override
    public void write(ByteWriter out) {
      fingerprint.write(out.u8(KIND));
      out.string(routine).string(cohort).unsigned(limit);
    }
  }

  /** Asks for one entry; answered by {@link Answer.Found}. */
  record FetchName(Hash fingerprint, Hash name) implements OfBuild {
    static final int KIND = 4;

    @Override
    public void write(ByteWriter out) {
      fingerprint.write(out.u8(KIND));
      name.write(out);
    }
  }

  /** Whether an instance could use an {@link Entry#variant}. */
  record Outcome(long variant, boolean installed) {}

  /** A sample of one instance's outcomes, for ranking; answered by {@link Answer.Acknowledged}. */
  record Report(Hash fingerprint, String cohort, List<Outcome> outcomes) implements OfBuild {
    static final int KIND = 5;

    static Report read(ByteReader in) {
      Report report = new Report(Hash.read(in), Fields.readCohort(in), new ArrayList<>());
      int count = Limits.check("a count of outcomes", in.count(), Limits.REPORT_OUTCOMES);
      for (int i = 0; i < count; i++) {
        report.outcomes.add(new Outcome(in.unsigned(), Fields.readFlag(in)));
      }
      return report;
    }

    @Override
    public void write(ByteWriter out) {
      fingerprint.write(out.u8(KIND));
      out.string(cohort).unsigned(outcomes.size());
      for (Outcome outcome : outcomes) {
        Fields.writeFlag(out.unsigned(outcome.variant()), outcome.installed());
      }
    }
  }

  /**
   * An instance's word in the choice of its cohort's seeders; answered by {@link Answer.Casting}.
   *
   * @param id drawn by the instance
   * @param lacking how many methods it has optimized that have no entry, or 0 to say nothing
   */
  record Bid(Hash fingerprint, String cohort, long id, Stance stance, int lacking)
      implements OfBuild {
    /**
     * In place of a lack, with {@link Stance#QUIT}: it runs on, but has found that it cannot seed.
     */
    public static final int GAVE_UP = 1;

    /** The same with {@link Stance#SEEDING}: it waits for profiles, and has no traffic. */
    public static final int STARVES = 1;

    static final int KIND = 20;

    static Bid read(ByteReader in) {
      Stance[] stances = Stance.values();
      return new Bid(
          Hash.read(in),
          Fields.readCohort(in),
          in.unsigned(),
          stances[in.below(stances.length)],
          Fields.readInt(in));
    }

    @Override
    public void write(ByteWriter out) {
      fingerprint.write(out.u8(KIND));
      out.string(cohort).unsigned(id).unsigned(stance.ordinal()).unsigned(lacking);
    }
  }

  /**
   * Asks for the members, or takes a step in changing them; answered by {@link Seating}. All but
   * {@link Move#ASK} need the fleet key, and are only for the named cluster.
   *
   * @param number a ballot's, or the run of the process that is invited
   */
  record Members(Move step, long cluster, int generation, long number, @Nullable Roster roster)
      implements Request {
    static final int KIND = 30;

    /** The order is part of the format. */
    public enum Move {
      /** Changes nothing, and is answered also by a node that is not ready, or no member. */
      ASK,
      /** Has a node with no cluster copy the entries of the roster's members. */
      INVITE,
      /** Stores a {@link Ballot}, if the node has caught up in that generation. */
      CAST,
      /** Reads the ballots as a fetch reads entries. */
      COUNT,
      /** Tells of a roster that has been chosen. The nodes pass it on. */
      ENACT,
      /**
       * Asks whether the node could serve among that roster, and has it read the newcomer's log
       * meanwhile. The answer is caught up if the node keeps up with a majority of those, and
       * unless the number is 0, with the newcomer.
       */
      REHEARSE
    }

    public static Members ask() {
      return new Members(Move.ASK, 0, 0, 0, null);
    }

    static Members read(ByteReader in) {
      Move[] steps = Move.values();
      return new Members(
          steps[in.below(steps.length)],
          in.unsigned(),
          Fields.readInt(in),
          in.unsigned(),
          Roster.readIfAny(in));
    }

    @Override
    public void write(ByteWriter out) {
      out.u8(KIND).unsigned(step.ordinal()).unsigned(cluster).unsigned(generation);
      Roster.writeIfAny(roster, out.unsigned(number));
    }
  }

  /**
   * Asks for the latest {@link Note.Kind#PROFILES} of a seeder's service. It is answered by {@link
   * Answer.Found}, with no entry or one, which is mostly of another build.
   *
   * @param program the main class, as in the {@link Traits}
   * @param name the build's, or the empty string
   */
  record Inherit(Hash fingerprint, String cohort, String program, String name) implements OfBuild {
    static final int KIND = 21;

    static Inherit read(ByteReader in) {
      return new Inherit(
          Hash.read(in), Fields.readCohort(in), Phrase.of(in.string()), Phrase.of(in.string()));
    }

    @Override
    public void write(ByteWriter out) {
      fingerprint.write(out.u8(KIND));
      out.string(cohort).string(program).string(name);
    }
  }

  /** Answered by {@link Advice}, also by a node that is not ready. */
  record Measure(Hash fingerprint, Measurement measurement) implements OfBuild {
    static final int KIND = 40;

    @Override
    public void write(ByteWriter out) {
      fingerprint.write(out.u8(KIND));
      measurement.write(out);
    }
  }

  /** Answered by {@link Savings}, also by a node that is not ready. */
  record AskSavings() implements Request {
    static final int KIND = 41;

    @Override
    public void write(ByteWriter out) {
      out.u8(KIND);
    }
  }

  /** Answered by {@link NodeStatus}, also by a node that is not ready. */
  record Status(String name) implements Request {
    static final int KIND = 6;

    public Status() {
      this("");
    }

    /**
     * With a name it asks only for the builds that mention it, or whose fingerprints begin with it.
     * A node of 0.6 cannot read that, and one of 160ad050 lists only the former.
     */
    public boolean covers(Hash fingerprint, BuildNotes notes) {
      return name.isEmpty()
          || notes.mentions(name)
          || (mayBeDigits() && fingerprint.toString().startsWith(name.toLowerCase(Locale.ROOT)));
    }

    public boolean mayBeDigits() {
      return name.matches("\\p{XDigit}{8,64}");
    }

    @Override
    public void write(ByteWriter out) {
      out.u8(KIND);
      if (!name.isEmpty()) {
        out.string(name);
      }
    }
  }

  /**
   * The same, but with the next few builds in the order of their fingerprints, and with none once
   * all have been told.
   *
   * @param after the last build of the previous page; null for the first page
   */
  record StatusPage(@Nullable Hash after) implements Request {
    static final int KIND = 14;

    @Override
    public void write(ByteWriter out) {
      Fields.writeFlag(out.u8(KIND), after != null);
      if (after != null) {
        after.write(out);
      }
    }
  }

  /** Answered by {@link Census}, also by a node that is not ready. */
  record TakeCensus() implements Request {
    static final int KIND = 11;

    @Override
    public void write(ByteWriter out) {
      out.u8(KIND);
    }
  }

  /** Answered by {@link Followers}, also by a node that is not ready. */
  record ListFollowers() implements Request {
    static final int KIND = 15;

    @Override
    public void write(ByteWriter out) {
      out.u8(KIND);
    }
  }

  /** Answered by {@link Confirmations}, also by a node that is not ready. */
  record ListConfirmations(Hash fingerprint) implements OfBuild {
    static final int KIND = 13;

    @Override
    public void write(ByteWriter out) {
      fingerprint.write(out.u8(KIND));
    }
  }

  /**
   * Asks for the {@link Presence} of these builds, and of those whose instances tell this name.
   * With neither, it asks for that of all.
   */
  record AskPresence(String name, List<Hash> builds) implements Request {
    static final int KIND = 17;

    public boolean isForAll() {
      return name.isEmpty() && builds.isEmpty();
    }

    public boolean covers(Census.Group group) {
      return isForAll()
          || builds.contains(group.fingerprint())
          || (!name.isEmpty() && group.state().contains(Census.naming(name)));
    }

    static AskPresence read(ByteReader in) {
      AskPresence asked = new AskPresence(in.string(), new ArrayList<>());
      for (int left = in.count(); left > 0; left--) {
        asked.builds.add(Hash.read(in));
      }
      return asked;
    }

    @Override
    public void write(ByteWriter out) {
      out.u8(KIND).string(name).unsigned(builds.size());
      for (Hash build : builds) {
        build.write(out);
      }
    }
  }

  /** Asks for the {@link Outlook} of a build with these traits. It stores nothing. */
  record AskOutlook(Hash fingerprint, String cohort, Traits traits) implements OfBuild {
    static final int KIND = 50;

    @Override
    public void write(ByteWriter out) {
      fingerprint.write(out.u8(KIND));
      out.string(cohort).string(traits.text());
    }
  }

  /** Asks which other seeded build is most like this one; answered by {@link Answer.Nearest}. */
  record Nearest(Hash fingerprint, Traits traits) implements OfBuild {
    static final int KIND = 10;

    @Override
    public void write(ByteWriter out) {
      fingerprint.write(out.u8(KIND));
      out.string(traits.text());
    }
  }

  /**
   * One step of an attempt to end a build's {@code epoch}, which drops its entries; answered by
   * {@link Answer.Retiring} once the step is durable. Every member must take each step before any
   * is asked for the next.
   *
   * @param attempt a random id
   * @param tokens for a vote, those of all members' holds. A node draws its token anew for each
   *     hold, so a vote that was held up or recorded is good for nothing once that has ended.
   * @param isPurge whether a tool of an earlier release asks to end a revocation, which is refused
   */
  record Retire(
      Step step,
      Hash fingerprint,
      long cluster,
      long epoch,
      long attempt,
      List<Long> tokens,
      boolean isPurge)
      implements OfBuild {
    static final int KIND = 12;

    /** The order is part of the format. */
    public enum Step {
      /** Changes nothing, and needs only the fingerprint. */
      ASK,
      /** The node acknowledges no publish of the build, for a few seconds. */
      HOLD,
      /** If it still holds, it does so until all members have voted or one cannot. */
      VOTE,
      /** Ends a hold, but not a vote. */
      RELEASE
    }

    public Retire(
        Step step, Hash fingerprint, long cluster, long epoch, long attempt, List<Long> tokens) {
      this(step, fingerprint, cluster, epoch, attempt, tokens, false);
    }

    static Retire read(ByteReader in) {
      Step step = Step.values()[in.below(Step.values().length)];
      Hash fingerprint = Hash.read(in);
      long cluster = in.unsigned();
      long epoch = in.natural();
      long attempt = in.unsigned();
      List<Long> tokens = new ArrayList<>();
      for (int left = in.below(Byte.MAX_VALUE); left > 0; left--) {
        tokens.add(in.unsigned());
      }
      boolean isPurge = in.remaining() > 0 && Fields.readFlag(in);
      return new Retire(step, fingerprint, cluster, epoch, attempt, tokens, isPurge);
    }

    @Override
    public void write(ByteWriter out) {
      fingerprint.write(out.u8(KIND).unsigned(step.ordinal()));
      out.unsigned(cluster).unsigned(epoch).unsigned(attempt).unsigned(tokens.size());
      for (long token : tokens) {
        out.unsigned(token);
      }
      if (isPurge) {
        Fields.writeFlag(out, true);
      }
    }
  }
}
