package fleetwarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.Roster;
import fleetwarm.protocol.Sender;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The real class in a world of hosts 10.0.0.N, whose nodes call themselves nN. */
class BearingsTest {
  private static final long OWN = 1L << 40;
  private static final long OTHER = 2L << 40;
  private static final long LONE = 3L << 40;
  private static final long ANEW = 4L << 40;
  private static final int PORT = 7400;

  private final Map<String, Sender> nodes = new HashMap<>();
  private final Map<String, List<String>> names = new HashMap<>();
  private final Set<String> down = new HashSet<>();
  private Random random = new Random(1);
  private Bearings bearings = new Bearings(List.of());
  private long nowNs;

  @Test
  void home_listOfTheMembers_needsOneAnswerAndNoInquiry() {
    deploy(OWN, 1, 2, 3);
    give("n1", "n2", "n3");
    List<Place> given = bearings.toCall();

    assertThat(call(given.get(1))).isEqualTo("n2:7400");
    stop(1, 2, 3);
    given.forEach(this::call);
    bearings.noteFailure();

    assertThat(bearings.doubt()).isEqualTo(Bearings.Doubt.NONE);
    assertThat(bearings.toCall()).isSameAs(given);
  }

  @Test
  void toSeekAt_membersChange_isOnlyTheNewcomers() {
    Roster founders = deploy(OWN, 1, 2, 3);
    give("n1", "n2", "n3");
    call(bearings.toCall().get(0));

    Roster grown = founders.with(name(4), 1);
    install(OWN, grown);
    call(bearings.toCall().get(0));
    assertThat(bearings.beginInquiry()).isTrue();
    Set<Place> asked = bearings.toSeekAt(true);
    assertThat(asked).extracting(place -> place.address.host()).containsExactly("n4");
    asked.forEach(this::call);
    assertThat(bearings.toCall()).hasSize(4);

    install(OWN, grown.without(name(2)));
    call(bearings.toCall().get(0));
    assertThat(bearings.doubt()).isEqualTo(Bearings.Doubt.NONE);
    assertThat(bearings.toCall())
        .extracting(place -> place.address.host())
        .containsExactly("n1", "n3", "n4");
  }

  @Test
  void toCall_wayToALoneNodeFails_isNotItsOwnName() {
    deploy(LONE, 1);
    nodes.put(host(2), nodes.get(host(1)));
    give(host(2));
    assertThat(reached()).containsExactly("n1:7400");
    stop(2);

    assertThat(reached()).isEmpty();
  }

  @Test
  void home_loneNodeWhileTheMembersAreDown_isNone() {
    deploy(LONE, 1);
    names.put("all", List.of(host(1), host(2), host(3)));
    for (String list : List.of("all", "n1,n2", "n1,n2,n3", "n1,n1,n2")) {
      give(list.split(","));

      assertThat(reached()).as(list).isEmpty();
      assertThat(bearings.ambiguity()).contains("only a cluster of 1");
    }
  }

  @Test
  void home_clusterOfThreeAtOneAddress_countsAmongSixButNotAmongSeven() {
    deploy(OTHER, 1, 8, 9);
    give("n1", "n2", "n3", "n4", "n5", "n6");
    assertThat(reached()).contains("n1:7400");
    give("n1", "n2", "n3", "n4", "n5", "n6", "n7");

    assertThat(reached()).isEmpty();
  }

  @Test
  void home_loneNodeAtTheOnlyGivenAddress_neverDisplacesAKnownCluster() {
    deploy(OWN, 1, 2, 3);
    give("n1");
    assertThat(reached()).hasSize(3);
    deploy(LONE, 1);
    stop(2, 3);
    nowNs += 10 * HomeRule.GONE_NS;

    assertThat(reached()).isEmpty();
  }

  @Test
  void home_takenAtOneAddressInAnOutage_givesWayWhenMostAnswer() {
    deploy(OWN, 1, 2, 4);
    deploy(OTHER, 3, 5, 6);
    stop(1, 2);
    give("n1", "n2", "n3");
    assertThat(reached()).contains("n3:7400");
    assertThat(bearings.ambiguity()).contains("do not answer");
    down.clear();

    assertThat(reached()).containsExactlyInAnyOrder("n1:7400", "n2:7400", "n4:7400");
    assertThat(bearings.ambiguity()).contains("several clusters");
  }

  @Test
  void home_deployedAnewAtOneOfThreeAddresses_isFoundOnceTheOldOneIsLongGone() {
    deploy(OWN, 1, 2, 3);
    give("n1", "n2", "n3");
    assertThat(reached()).hasSize(3);
    stop(2, 3);
    deploy(ANEW, 1, 4, 5);
    assertThat(reached()).isEmpty();
    nowNs += HomeRule.GONE_NS;

    assertThat(reached()).containsExactlyInAnyOrder("n1:7400", "n4:7400", "n5:7400");
  }

  @Test
  void home_outageWhileAnotherClusterHasARemovedMembersAddress_stays() {
    Roster founders = deploy(OWN, 1, 2, 3);
    give(host(1), host(2), host(3));
    reached();
    install(OWN, founders.with(name(4), 1).without(name(3)));
    deploy(OTHER, 3, 5, 6);
    reached();
    stop(1, 2, 4);
    nowNs += HomeRule.GONE_NS / 2;
    assertThat(reached()).isEmpty();
    down.clear();

    assertThat(reached()).containsExactlyInAnyOrder(name(1), name(2), name(4));
  }

  @Test
  void home_anotherClusterAtARemovedMembersAddressAnswersFirst_isNotThatOne() {
    install(OWN, deploy(OWN, 1, 2, 3).with(name(4), 1).without(name(3)));
    deploy(OTHER, 3, 5, 6);
    give("n1", "n2", "n3");

    assertThat(call(bearings.toCall().get(2))).isEmpty();
    assertThat(reached()).containsExactlyInAnyOrder(name(1), name(2), name(4));
  }

  @Test
  void home_replacedNodeReturnsInAnOutage_keepsTheLaterMembers() {
    Roster founders = deploy(OWN, 1, 2, 3);
    give("n1", "n2", "n3");
    Roster grown = founders.with(name(4), 1).with(name(5), 2).with(name(6), 3);
    install(OWN, grown);
    reached();
    install(OWN, grown.without(name(1)).without(name(2)).without(name(3)));
    stop(1, 2, 3);
    reached();
    stop(4, 5, 6);
    down.remove(host(1));
    nodes.put(host(1), new Sender(OWN, founders, name(1), false));
    reached();
    down.clear();
    stop(1, 2, 3);

    assertThat(reached()).containsExactlyInAnyOrder(name(4), name(5), name(6));
  }

  @Test
  void toCall_learnedNamesStopResolving_isTheGivenAddresses() {
    install(OWN, deploy(OWN, 1, 2, 3).with(name(4), 1).without(name(4)));
    give(host(1), host(2), host(3));
    reached();
    names.clear();

    assertThat(reached()).containsExactlyInAnyOrder(name(1), name(2), name(3));
  }

  @Test
  void toCall_listIsAsLongAsTheClusterButStale_findsTheOtherMembers() {
    deploy(OWN, 1, 4, 5);
    give("n1", "n2", "n3");

    assertThat(reached()).containsExactlyInAnyOrder(name(1), name(4), name(5));
  }

  @Test
  void home_allMembersAmongMoreDeadAddresses_isFound() {
    deploy(OWN, 1, 2, 3);
    give("n1", "n2", "n3", "n4", "n5", "n6", "n7");

    assertThat(reached()).containsExactlyInAnyOrder(name(1), name(2), name(3));
  }

  @Test
  void bearings_randomAddressesNamesAndFaults_keepToTheClusterAndFindEachMember() {
    for (int seed = 0; seed < 1_000; seed++) {
      random = new Random(seed);
      try {
        live();
      } catch (AssertionError e) {
        throw new AssertionError("with seed " + seed, e);
      }
    }
  }

  private void live() {
    nodes.clear();
    names.clear();
    down.clear();
    int[] founders = IntStream.rangeClosed(1, 3 + 2 * random.nextInt(3)).toArray();
    Roster roster = deploy(OWN, founders);
    giveAnyOf(founders);
    List<Place> given = bearings.toCall();
    if (founders.length == 3
        && given.size() == 7
        && given.stream().filter(place -> place.address.host().startsWith("dead")).count() == 6) {
      assertThat(reached()).as("what looks like a reused address of seven").isEmpty();
      return;
    }
    assertThat(reached()).containsExactlyInAnyOrderElementsOf(roster.names());
    for (int step = 0, next = 10; step < 12; step++) {
      if (random.nextBoolean()) {
        roster = change(roster, next++);
        assertThat(reached()).containsAll(roster.names());
        reuseRemovedHosts(roster);
      }
      boolean isOutage = random.nextInt(3) == 0;
      List<String> up = new ArrayList<>(roster.names());
      up.removeIf(name -> (isOutage || random.nextInt(3) == 0) && down.add(hostOf(name)));
      Set<String> reached = reached();
      assertThat(bearings.home().cluster()).isEqualTo(OWN);
      assertThat(bearings.home().roster()).isEqualTo(roster);
      assertThat(reached.containsAll(up)).as("%s of %s", reached, up).isTrue();
      down.clear();
      assertThat(reached()).containsAll(roster.names());
    }
    nodes.clear();
    install(ANEW, Roster.ofFounders(roster.names()));
    assertThat(reached()).containsExactlyInAnyOrderElementsOf(roster.names());
    assertThat(bearings.home().cluster()).isEqualTo(ANEW);
  }

  /** One name for all; or some members by name, alias or number, among dead addresses. */
  private void giveAnyOf(int[] members) {
    List<String> given = new ArrayList<>();
    List<String> hosts = new ArrayList<>();
    for (int member : members) {
      hosts.add(host(member));
      names.put("alias" + member, List.of(host(member)));
      names.put("n" + member + ".zone" + member, List.of(host(member)));
      List<String> forms =
          List.of("n" + member, host(member), "alias" + member, "n" + member + ".zone" + member);
      if (given.isEmpty() || random.nextInt(4) > 0) {
        given.add(forms.get(random.nextInt(forms.size())));
      }
    }
    IntStream.range(0, random.nextInt(3) * random.nextInt(4)).forEach(i -> given.add("dead" + i));
    Collections.shuffle(given, random);
    names.put("all", hosts);
    give((random.nextInt(4) == 0 ? List.of("all") : given).toArray(String[]::new));
  }

  private Roster change(Roster roster, int newcomer) {
    boolean grows = roster.size() == 3 || (roster.size() < 7 && random.nextBoolean());
    Roster next =
        grows
            ? roster.with(name(newcomer), 1)
            : roster.without(roster.names().get(random.nextInt(roster.size())));
    roster.names().forEach(name -> nodes.put(hostOf(name), new Sender(OWN, next, name, false)));
    install(OWN, next);
    return next;
  }

  /** With nothing, a lone node, another cluster's, or the node itself on an old folder. */
  private void reuseRemovedHosts(Roster roster) {
    for (String name : roster.former()) {
      Roster three = Roster.ofFounders(List.of(name, name(98), name(99)));
      long offset = (long) name.hashCode() << 20;
      switch (random.nextInt(4)) {
        case 0 -> nodes.remove(hostOf(name));
        case 1 -> install(LONE + offset, Roster.ofFounders(List.of(name)));
        case 2 -> nodes.put(hostOf(name), new Sender(OTHER + offset, three, name, true));
        default -> nodes.put(hostOf(name), new Sender(OWN, three, name, false));
      }
    }
  }

  /** The nodes whose answers count, once a job has called all places a few times. */
  private Set<String> reached() {
    Set<String> reached = new HashSet<>();
    for (int round = 0; round < 4; round++) {
      reached.clear();
      shuffled(bearings.toCall()).forEach(place -> reached.add(call(place)));
      if (reached.remove("")) {
        bearings.noteFailure();
      }
      if (bearings.doubt() != Bearings.Doubt.NONE) {
        inquire();
      }
    }
    return reached;
  }

  private void inquire() {
    boolean isNarrow = bearings.beginInquiry();
    long sinceNs = ++nowNs;
    for (Set<Place> asked = new HashSet<>(); ; ) {
      List<Place> left =
          shuffled(
              List.copyOf(
                  isNarrow ? bearings.toSeekAt(true) : bearings.toAsk(sinceNs, !asked.isEmpty())));
      left.removeAll(asked);
      if (left.isEmpty()) {
        if (!isNarrow) {
          bearings.endInquiry(nowNs);
        }
        return;
      }
      asked.addAll(left);
      left.forEach(this::call);
    }
  }

  /** Returns the node's name if its answer counts, and else the empty string. */
  private String call(Place called) {
    String name = called.address.host();
    List<String> hosts = shuffled(names.getOrDefault(name, List.of(name)));
    bearings.resolved(called, hosts);
    String host = called.host != null ? called.host : hosts.get(0);
    Sender sender = down.contains(host) ? null : nodes.get(host);
    if (sender == null) {
      bearings.failed(called);
      return "";
    }
    bearings.heard(bearings.reached(called, host), sender, ++nowNs);
    return bearings.objectionTo(sender).isEmpty() ? sender.name() : "";
  }

  private <T> List<T> shuffled(List<T> items) {
    List<T> copy = new ArrayList<>(items);
    Collections.shuffle(copy, random);
    return copy;
  }

  private void give(String... hosts) {
    bearings = new Bearings(List.of(hosts).stream().map(host -> new Address(host, PORT)).toList());
  }

  private Roster deploy(long cluster, int... members) {
    Roster roster = Roster.ofFounders(IntStream.of(members).mapToObj(BearingsTest::name).toList());
    install(cluster, roster);
    return roster;
  }

  private void install(long cluster, Roster roster) {
    for (String name : roster.names()) {
      nodes.put(hostOf(name), new Sender(cluster, roster, name, true));
      names.put(Address.parseOne(name).host(), List.of(hostOf(name)));
    }
  }

  private void stop(int... members) {
    IntStream.of(members).forEach(member -> down.add(host(member)));
  }

  private static String name(int member) {
    return "n" + member + ":" + PORT;
  }

  private static String host(int member) {
    return "10.0.0." + member;
  }

  private static String hostOf(String name) {
    return host(Integer.parseInt(name.substring(1, name.indexOf(':'))));
  }
}
