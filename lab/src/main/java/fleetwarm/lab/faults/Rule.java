package fleetwarm.lab.faults;

/** What a record is checked for. */
enum Rule {
  COMPLETE("the run ended in order, and every node came back"),
  SAVES("with a confirmed majority, every publish is saved"),
  MAJORITY("nothing is saved while a majority is down or unconfirmed"),
  PRESENT("no node calls a saved entry absent"),
  KEPT("after the faults, every node and every follower has all that was saved"),
  OWN_BUILD("nothing crosses builds"),
  WHOLE("what arrives is what was published and asked for"),
  RETIRED("a retired entry stays away"),
  OUTPUTS("instances start, give the stock JVM's answers, and end"),
  FETCH_IN_TIME("with a majority, a fetch is answered within 2 s"),
  FEED_IN_TIME("with a confirmed majority, a follower gets a saved entry within 2 s");

  final String promise;

  Rule(String promise) {
    this.promise = promise;
  }

  /** The other rules hold however slow the machine is. */
  boolean isDeadline() {
    return this == FETCH_IN_TIME || this == FEED_IN_TIME;
  }
}
