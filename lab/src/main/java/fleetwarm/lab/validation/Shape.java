package fleetwarm.lab.validation;

/** The size of a pack of entries, and how much they share. */
enum Shape {
  STANDARD(3_000, 4_000, 60_000, true),
  TEN_TIMES_THE_ROUTINES(30_000, 4_000, 60_000, true),
  TEN_TIMES_THE_CLAIMS(3_000, 40_000, 600_000, true),
  NO_SHARED_PARTS(3_000, 4_000, 60_000, false);

  final int routines;
  final int claimsPerRoutine;
  final int facts;
  final boolean shared;

  Shape(int routines, int claimsPerRoutine, int facts, boolean shared) {
    this.routines = routines;
    this.claimsPerRoutine = claimsPerRoutine;
    this.facts = facts;
    this.shared = shared;
  }
}
