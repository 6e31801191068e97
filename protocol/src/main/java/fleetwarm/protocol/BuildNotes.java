package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a build's {@link Note}s come to. Notes may be added in any order and any number of times, so
 * the views of several nodes merge. A seeder reads them inside its service, so what it calls has no
 * lambda, nor a sort, which would read a setting.
 *
 * @param notes the highest of each kind; of names the latest few, each with its share; and the
 *     latest runs
 */
public record BuildNotes(List<Note> notes) {
  public static final BuildNotes NONE = new BuildNotes(List.of());

  private static final int MAX_NAMES = 16;
  private static final int MAX_PROGRAMS = 16;
  private static final int MAX_ROUNDS = 32;
  private static final int MAX_MILESTONES = 4;

  /**
   * Of runs that were started alike, only the latest word and final note count, and the latest open
   * run if all after it have ended.
   */
  private static final int MAX_RUNS = 64;

  private static final int MAX_RESERVED = 16;

  /** A run has several notes, and so may each of its twins. */
  private static final int MAX_RUN_NOTES = 16 * MAX_RUNS;

  /** All that a status has room for. */
  private static final int MAX_NOTES = 126;

  public BuildNotes {
    Set<Note> sorted = new TreeSet<>(new HighestFirst());
    sorted.addAll(notes);
    List<Note> kept = new ArrayList<>();
    for (Note.Kind kind : Note.Kind.values()) {
      if (kind != Note.Kind.RUN && kind != Note.Kind.ATTACHED) {
        keep(kind, sorted, kept);
      }
    }
    keep(Note.Kind.RUN, sorted, kept); // The long lists get the room that is left.
    keep(Note.Kind.ATTACHED, sorted, kept);
    notes = List.copyOf(kept);
  }

  @SuppressWarnings("ReferenceEquality")
  private static void keep(Note.Kind kind, Set<Note> sorted, List<Note> kept) {
    Set<String> topics = new HashSet<>();
    Set<String> finished = new HashSet<>();
    Map<String, Long> endedTurns = new HashMap<>();
    List<Note> reserved = kind == Note.Kind.RUN ? unseeded(sorted) : new ArrayList<>();
    for (Note note : sorted) {
      // They are in the same order. A record's equals would make the agent load the JDK's classes.
      if (!reserved.isEmpty() && reserved.get(0) == note) {
        reserved.remove(0);
      }
      if (note.kind() == kind
          && kept.size() + reserved.size() < MAX_NOTES
          && topics.size() + reserved.size() < (kind == Note.Kind.RUN ? MAX_RUNS : mostOf(kind))
          && isNews(note, topics, finished, endedTurns)
          && (kind != Note.Kind.SEEDED
              || topics.size() == 1
              || namedAtS(note.subject(), kept) >= 0)) {
        kept.add(note);
      }
    }
  }

  /** The last word of each cohort that is not seeded. Without it, {@code await} would pass. */
  private static List<Note> unseeded(Set<Note> sorted) {
    Set<String> cohorts = new HashSet<>();
    List<Note> words = new ArrayList<>();
    for (Note note : sorted) {
      Run run = note.kind() == Note.Kind.RUN && words.size() < MAX_RESERVED ? Run.of(note) : null;
      if (run != null
          && run.turn() != 0
          && run.program().isEmpty()
          && cohorts.add(String.join("\t", run.name(), run.cohort()))
          && run.state() != Run.State.SEEDED) {
        words.add(note);
      }
    }
    return words;
  }

  /** How many notes of a kind, with different texts, can count. Traits are asked for apart. */
  public static int mostOf(Note.Kind kind) {
    return switch (kind) {
      case NAME, FORMER_CODE -> MAX_NAMES;
      case SEEDED -> Integer.MAX_VALUE; // Only their texts tell which are of the latest names.
      case PIN, REVOKED, TICKET, MINORITY, SERVICE, CODE, PROCESSOR, REPAIR, FIRST_STAMP -> 1;
      case PROGRAM -> MAX_PROGRAMS;
      case ROUND -> MAX_ROUNDS;
      case ORDER -> MAX_MILESTONES;
      case RUN -> MAX_RUN_NOTES;
      case ATTACHED, TWINS_PIN -> MAX_NOTES;
      case TRAITS, PROFILES, CANNOT_SEED -> 0;
    };
  }

  private static boolean isNews(
      Note note, Set<String> topics, Set<String> finished, Map<String, Long> endedTurns) {
    Run run = Run.of(note);
    String topic = topicOf(note);
    boolean isLatest = topics.add(topic);
    if (run == null) {
      return isLatest;
    }
    boolean isFinal = run.state() == Run.State.SEEDED && finished.add(topic);
    Long endedTurn = endedTurns.get(topic);
    boolean isBehindEnded = endedTurn != null && run.turn() < endedTurn && run.turn() != 0;
    if (isBehindEnded && run.isOpen()) {
      endedTurns.remove(topic);
      return true;
    } else if (isBehindEnded || (isLatest && run.state() == Run.State.ENDED)) {
      endedTurns.put(topic, run.turn());
    }
    return isLatest || isFinal;
  }

  private static String topicOf(Note note) {
    Run run = Run.of(note);
    if (run != null) {
      return String.join("\t", run.name(), run.cohort(), run.id(), run.program());
    }
    return note.kind() == Note.Kind.NAME
            || note.kind() == Note.Kind.RUN
            || note.kind() == Note.Kind.PROGRAM
            || note.kind() == Note.Kind.ORDER
            || note.kind() == Note.Kind.ROUND
            || note.kind() == Note.Kind.ATTACHED
            || note.kind() == Note.Kind.FORMER_CODE
            || note.kind() == Note.Kind.TWINS_PIN
        ? note.text()
        : note.subject();
  }

  /** Gives -1 if there is no such name. */
  private static long namedAtS(String name, List<Note> notes) {
    for (Note note : notes) {
      if (note.kind() == Note.Kind.NAME && note.text().equals(name)) {
        return note.number();
      }
    }
    return -1;
  }

  public BuildNotes and(BuildNotes other) {
    if (notes.equals(other.notes)) {
      return this;
    }
    List<Note> both = new ArrayList<>(notes);
    both.addAll(other.notes);
    return new BuildNotes(both);
  }

  /** The latest first. */
  public List<String> names() {
    return notes.stream().filter(note -> note.kind() == Note.Kind.NAME).map(Note::text).toList();
  }

  /** The latest, or the empty string. */
  public String name() {
    return textOf(Note.Kind.NAME);
  }

  /** When the build got this name, in seconds of the epoch; 0 if it has not. */
  public long namedAtS(String name) {
    return Math.max(0, namedAtS(name, notes));
  }

  /** Whether it has this name, or a run of it. */
  public boolean mentions(String name) {
    return mentioned().contains(name);
  }

  /** The names that it {@link #mentions}, some more than once. */
  public List<String> mentioned() {
    List<String> mentioned = new ArrayList<>();
    for (Note note : notes) {
      Run run = Run.of(note);
      if (run != null || note.kind() == Note.Kind.NAME) {
        mentioned.add(run != null ? run.name() : note.text());
      }
    }
    return mentioned;
  }

  /** When the build got its latest name; 0 if it has none. */
  public long lastNamedAtS() {
    return names().isEmpty() ? 0 : namedAtS(names().get(0));
  }

  /** When its first code was saved; 0 if its publisher did not say, as in earlier releases. */
  public long firstSavedAtS() {
    return highest(Note.Kind.PROGRAM);
  }

  /** Higher than in the service's builds that got there earlier; 0 if no node has noted it. */
  public long order(Milestone milestone) {
    return notes.stream()
        .filter(note -> note.kind() == Note.Kind.ORDER && note.text().equals(milestone.name()))
        .mapToLong(Note::number)
        .max()
        .orElse(0);
  }

  /**
   * The lowest stamp of its first code, of which {@link #order} gives the highest; 0 if no node has
   * told it. A node that had missed that code stamps the next seeder's, however late that is.
   */
  public long firstStamp() {
    long inverse = highest(Note.Kind.FIRST_STAMP);
    return inverse == 0 ? 0 : Long.MAX_VALUE - inverse;
  }

  /** The note of which the highest tells the {@link #firstStamp}. */
  public static Note ofFirstCode(long stamp) {
    return new Note(Note.Kind.FIRST_STAMP, "", Long.MAX_VALUE - stamp);
  }

  /** The main classes that have saved code, as far as their publishers said. */
  public List<String> programs() {
    return notes.stream().filter(note -> note.kind() == Note.Kind.PROGRAM).map(Note::text).toList();
  }

  /** See {@link Traits#release}. It is empty if no publisher said. */
  public String code() {
    return textOf(Note.Kind.CODE);
  }

  /** See {@link Note.Kind#FORMER_CODE}. */
  public List<String> formerReleases() {
    return notes.stream()
        .filter(note -> note.kind() == Note.Kind.FORMER_CODE)
        .map(Note::text)
        .toList();
  }

  /** The builds that this one serves; none, unless it is an attachment. */
  public List<Hash> attachedTo() {
    return notes.stream()
        .filter(note -> note.kind() == Note.Kind.ATTACHED && note.text().matches("[0-9a-f]{64}"))
        .map(note -> Hash.parse(note.text()))
        .toList();
  }

  /** The highest share under any name. */
  public long seededPercent() {
    return highest(Note.Kind.SEEDED);
  }

  /** 100 once a run under this name has been seeded. Earlier releases also told lower shares. */
  public long seededPercent(String name) {
    return notes.stream()
        .filter(note -> note.kind() == Note.Kind.SEEDED)
        .filter(note -> note.subject().equals(name) || note.subject().isEmpty())
        .mapToLong(Note::number)
        .max()
        .orElse(0);
  }

  /** What the runs under this name have told, the latest first. */
  public List<Run> runs(String name) {
    List<Run> runs = new ArrayList<>();
    for (Note note : notes) {
      Run run = Run.of(note);
      if (run != null && run.name().equals(name)) {
        runs.add(run);
      }
    }
    return runs;
  }

  /** Whether the list of runs is full and ends with this one, so that it may have been cut. */
  public boolean mayLackRunsBefore(Run run) {
    List<Note> runs = notes.stream().filter(note -> note.kind() == Note.Kind.RUN).toList();
    return (runs.size() >= MAX_RUNS || notes.size() == MAX_NOTES)
        && runs.indexOf(run.note()) == runs.size() - 1;
  }

  /** See {@link Note.Kind#ROUND}. */
  public List<Note> rounds() {
    return notes.stream().filter(note -> note.kind() == Note.Kind.ROUND).toList();
  }

  public Repair repair() {
    return Repair.of(highest(Note.Kind.REPAIR));
  }

  public boolean pinned() {
    return isSet(Note.Kind.PIN);
  }

  /** See {@link Note.Kind#TWINS_PIN}. */
  public boolean hasAPinnedTwin() {
    return notes.stream()
        .anyMatch(note -> note.kind() == Note.Kind.TWINS_PIN && note.number() % 2 == 1);
  }

  public boolean revoked() {
    return isSet(Note.Kind.REVOKED);
  }

  /**
   * Whether a node of cd585b2e has taken a lift of the {@link Revocation}. No later one heeds it.
   */
  public boolean isLiftedOnAnOldNode() {
    return highest(Note.Kind.REVOKED) > Revocation.NUMBER;
  }

  private boolean isSet(Note.Kind latch) {
    return highest(latch) % 2 == 1;
  }

  /** The note that leaves the build pinned. */
  public Note pin() {
    return new Note(Note.Kind.PIN, "", nextNumber() | 1);
  }

  /** The note that leaves it unpinned. Only the named cluster takes it. */
  public Note unpin(long cluster) {
    long next = nextNumber();
    return unpinning(cluster, next + next % 2);
  }

  private long nextNumber() {
    return Math.max(highest(Note.Kind.PIN), highest(Note.Kind.TICKET)) + 1;
  }

  /**
   * The notes that set or clear a pin, to be saved one after the other. A majority has the number
   * before any node has the change. So a later change outbids this one, even if this reaches only a
   * minority.
   */
  public static List<Note> change(Note pin) {
    return List.of(new Note(Note.Kind.TICKET, "", pin.number()), pin);
  }

  /** Numbers start again in a new cluster, where a recorded unpin would outbid a pin. */
  public static boolean isUnpinElsewhere(Entry entry, long cluster) {
    long number = entry.label().hotness();
    return Note.isLatch(entry)
        && number % 2 == 0
        && !entry.code().equals(unpinning(cluster, number).chunk().hash());
  }

  private static Note unpinning(long cluster, long number) {
    return new Note(Note.Kind.PIN, Long.toHexString(cluster), number);
  }

  /** The text of the highest note of a kind, or the empty string. */
  public String textOf(Note.Kind kind) {
    return notes.stream()
        .filter(note -> note.kind() == kind)
        .map(Note::text)
        .findFirst()
        .orElse("");
  }

  /** When an instance last found that it names a minority of the nodes; 0 for never. */
  public long minorityAtS() {
    return highest(Note.Kind.MINORITY);
  }

  private long highest(Note.Kind kind) {
    return notes.stream()
        .filter(note -> note.kind() == kind)
        .mapToLong(Note::number)
        .max()
        .orElse(0);
  }

  static BuildNotes read(ByteReader in) {
    Note.Kind[] kinds = Note.Kind.values();
    List<Note> notes = new ArrayList<>();
    for (int left = in.below(Byte.MAX_VALUE); left > 0; left--) {
      int kind = Fields.readInt(in);
      String text = in.string();
      long number = in.unsigned();
      // Nodes are upgraded before the tools, and may know more kinds.
      if (kind < kinds.length) {
        notes.add(new Note(kinds[kind], text, number));
      }
    }
    return new BuildNotes(notes);
  }

  void write(ByteWriter out) {
    out.unsigned(notes.size());
    for (Note note : notes) {
      out.unsigned(note.kind().ordinal()).string(note.text()).unsigned(note.number());
    }
  }

  private static final class HighestFirst implements Comparator<Note> {
    @Override
    public int compare(Note one, Note other) {
      int order = Long.compare(other.round(), one.round());
      order = order != 0 ? order : Long.compare(other.number(), one.number());
      order = order != 0 ? order : one.text().compareTo(other.text());
      return order != 0 ? order : one.kind().compareTo(other.kind());
    }
  }
}
