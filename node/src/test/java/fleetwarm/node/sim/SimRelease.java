package fleetwarm.node.sim;

import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Scope;
import fleetwarm.protocol.Traits;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A release as it really is, and what the commands have promised of it. The nodes see neither. */
final class SimRelease {
  /** How its instances tell the nodes of it. */
  enum Agent {
    /** The name is in the fingerprint, and the traits go with the first code. */
    NAMED,
    UNNAMED,
    /** As cd585b2e: the name is only a note, and the traits follow the code. */
    EARLIER
  }

  /** One for each kind of JVM. */
  static final int BUILDS = 4;

  final String program;
  final Agent agent;
  final String name;
  final List<Hash> builds = new ArrayList<>();

  /** Those whose traits a majority has saved, since a retire last came to its vote on them. */
  final Set<Hash> told = new HashSet<>();

  /** A pin has succeeded, and no unpin has overlapped or followed it. */
  boolean isPinned;

  /** Counts each unpin as it begins and as it ends, so it is odd while one runs. */
  int unpinSteps;

  boolean mayBeRevoked;
  boolean isRevoked;

  private final String mainClass;
  private final String code;

  SimRelease(Scope scope, String program, String mainClass, Agent agent, String name, int version) {
    this.program = program;
    this.mainClass = mainClass;
    this.agent = agent;
    this.name = agent == Agent.UNNAMED ? "" : name;
    code = program + version;
    for (int kind = 0; kind < BUILDS; kind++) {
      builds.add(scope.place(new Note(Note.Kind.CODE, code + "/" + kind, 0).chunk().hash()));
    }
  }

  Note traits(long atS) {
    Map<String, String> traits = new LinkedHashMap<>();
    traits.put(Traits.MAIN_CLASS, mainClass);
    traits.put(Traits.CODE, code);
    if (agent == Agent.NAMED) {
      traits.put(Traits.NAME, name);
    }
    return new Note(Note.Kind.TRAITS, Traits.of(traits).text(), atS);
  }

  @Override
  public String toString() {
    return code + " (" + agent + ", '" + name + "', " + mainClass + ")";
  }
}
