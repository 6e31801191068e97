package fleetwarm.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.codec.ByteReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Something said about a build. It is stored as an entry of that build, under a routine name that
 * no runtime may use, so it is saved, replicated and retired as code is. Equal notes are one entry.
 * Notes only accumulate; of those with one kind and text, the highest number counts.
 */
public record Note(Kind kind, String text, long number) {
  /** An instance is warm from this share of work in saved code on. */
  public static final int SEEDED_PERCENT = 95;

  static final int NAME_CHARS = 128;
  private static final String MARK = "\0note ";
  private static final String PROFILES_ROUTINE = MARK + "PROFILES";

  /** The constants' names and order are part of the format. */
  public enum Kind {
    /** The text is a name of the build, given at that second of the epoch. */
    NAME,
    /** See {@link Note#seeded}. */
    SEEDED,
    /** The build is pinned while the number is odd. */
    PIN,
    /** An instance named no majority of the nodes, at that second of the epoch. */
    MINORITY,
    /** The text is the {@link Traits} of an instance that saved code, at that second or 0. */
    TRAITS,
    /** Only earlier releases write it, beside {@link Run.State#UNABLE}, and nothing reads it. */
    CANNOT_SEED,
    /** The text names the service that owns the build. Only nodes write it. */
    SERVICE,
    /** A main class that saved code, and the date of the first traits. Only a status has it. */
    PROGRAM,
    /** See {@link Run}. */
    RUN,
    /** The build's code is revoked if the number is odd; see {@link Revocation}. */
    REVOKED,
    /**
     * Only earlier releases write it: the build holds the AOT cache of another. The text is that
     * one's fingerprint, and the number the second of the epoch.
     */
    ATTACHED,
    /**
     * Its chunk is no text, but a seeder's profiles, from that millisecond of the epoch. It is
     * large, so no pack has it and every quota counts. See {@link Request.Inherit}.
     */
    PROFILES,
    /** Reserves its number for a pin, and changes none. See {@link BuildNotes#change}. */
    TICKET,
    /** The build's {@link Traits#release}. Only a status has it. */
    CODE,
    /** The text is a {@link Milestone}; see {@link BuildNotes#order}. Only a status has it. */
    ORDER,
    /** The build's {@link Traits#PROCESSOR}. Only a status has it. */
    PROCESSOR,
    /** See {@link Repair}. */
    REPAIR,
    /**
     * The text stands for a cohort, and the number for how far its automatic seeding is. Only a
     * status has it.
     */
    ROUND,
    /**
     * A release that a build was of before a retire. An empty text says that it may have been of
     * others too. Only a status has it.
     */
    FORMER_CODE,
    /** See {@link BuildNotes#firstStamp}. Only a status has it. */
    FIRST_STAMP,
    /**
     * The number of a {@link #PIN} that would hold this build. The text is the fingerprint of the
     * build that has it. Only the answer to a retire has it.
     */
    TWINS_PIN;

    /** The limit on the size of a note's text. */
    public int mostBytes() {
      return switch (this) {
        case PROFILES -> Limits.CHUNK_BYTES;
        case TRAITS -> 80 << 10;
        case RUN -> 8 << 10;
        case CANNOT_SEED -> 2 << 10;
        default -> 512;
      };
    }

    /** Null for a routine of a runtime, or a kind of note from a later release. */
    public static @Nullable Kind of(String routine) {
      if (isNote(routine)) {
        for (Kind kind : values()) {
          if (kind.routine().equals(routine)) {
            return kind;
          }
        }
      }
      return null;
    }

    /** Whether a node derives it for its status, so that it is never stored. */
    public boolean isDerived() {
      return switch (this) {
        case PROGRAM, CODE, ORDER, PROCESSOR, ROUND, FORMER_CODE, FIRST_STAMP, TWINS_PIN -> true;
        default -> false;
      };
    }

    /** Whether an odd number sets it, and a higher even one clears it. */
    public boolean isLatch() {
      return this == PIN || this == REVOKED;
    }

    public String routine() {
      return MARK + name();
    }
  }

  /** It goes with a run's final note, for {@code status} and the tools of earlier releases. */
  public static Note seeded(String name) {
    return new Note(Kind.SEEDED, "100\n" + name, 100);
  }

  /** Seeders of earlier releases number their shares so, and only the last round counts. */
  long round() {
    String line = text.substring(0, Math.max(0, text.indexOf('\n')));
    int space = line.indexOf(' ');
    try {
      return kind != Kind.SEEDED || space < 0 ? 0 : Long.parseLong(line.substring(space + 1));
    } catch (NumberFormatException notOurs) {
      return 0;
    }
  }

  /** The name that a seeded share speaks for. It is empty in a share of version 0.1. */
  public String subject() {
    int end = text.indexOf('\n');
    return end < 0 ? "" : text.substring(end + 1);
  }

  public static boolean isNote(String routine) {
    return routine.startsWith(MARK);
  }

  public static boolean isNote(Entry entry) {
    return isNote(entry.label().routine());
  }

  public static boolean holdsProfiles(Entry entry) {
    return entry.label().routine().equals(PROFILES_ROUTINE);
  }

  /** Whether it is a note that nodes take only if it is small. */
  public static boolean isTiny(Entry entry) {
    return Kind.of(entry.label().routine()) != null && !holdsProfiles(entry);
  }

  /** Whether the entry sets or clears a {@link Kind#isLatch latch}. */
  public static boolean isLatch(Entry entry) {
    String routine = entry.label().routine();
    return routine.equals(Kind.PIN.routine()) || routine.equals(Kind.REVOKED.routine());
  }

  /** Returns null for a routine of a runtime, or a kind of note from a later release. */
  public static @Nullable Note of(Received entry) {
    Kind kind = Kind.of(entry.routine());
    if (kind == null) {
      return null;
    }
    ByteReader code = entry.code();
    return new Note(kind, new String(code.raw(code.remaining()), UTF_8), entry.hotness());
  }

  /** The entry's only chunk. */
  public Chunk chunk() {
    return Chunk.of(text.getBytes(UTF_8));
  }

  public Entry entry(Hash fingerprint, String cohort) {
    return Entry.of(
        new Label(fingerprint, kind.routine(), cohort, number, 0), chunk().hash(), List.of());
  }
}
