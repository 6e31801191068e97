package fleetwarm.node.http;

import fleetwarm.client.PurgeCount;
import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.AotBuild;
import fleetwarm.protocol.Hash;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * A launcher's question whether it may use an AOT cache. It needs no key, as only one who has that
 * cache or its jars knows the name.
 *
 * @param before the purges that came before the launcher's copy
 */
record AotQuestion(Hash build, PurgeCount before) {
  static final String PATH = "/aot-caches";

  static AotQuestion in(String uri) {
    try {
      Map<String, List<String>> query = new QueryStringDecoder(uri).parameters();
      UnaryOperator<String> value = name -> query.getOrDefault(name, List.of("")).get(0);
      return new AotQuestion(
          AotBuild.of(value.apply("name"), value.apply("service")),
          new PurgeCount(
              Long.parseLong(value.apply("cluster")), Long.parseLong(value.apply("purges"))));
    } catch (IllegalArgumentException e) {
      throw new MalformedException(
          "the query must be well encoded, and have numbers for cluster and purges");
    }
  }
}
