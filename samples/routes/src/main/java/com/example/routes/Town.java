package com.example.routes;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jgrapht.Graph;
import org.jgrapht.GraphPath;
import org.jgrapht.alg.shortestpath.BidirectionalDijkstraShortestPath;
import org.jgrapht.graph.DefaultWeightedEdge;
import org.jgrapht.graph.SimpleWeightedGraph;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.index.strtree.STRtree;

/** Crossings on a crooked grid, and the streets between them. */
final class Town {
  private static final int SIDE = 24;
  private static final int BLOCK_METRES = 100;

  private record Trip(int from, int to) {}

  private final List<Coordinate> crossings = new ArrayList<>();
  private final STRtree index = new STRtree();
  private final Graph<Integer, DefaultWeightedEdge> streets =
      new SimpleWeightedGraph<>(DefaultWeightedEdge.class);
  private final LoadingCache<Trip, GraphPath<Integer, DefaultWeightedEdge>> paths =
      Caffeine.newBuilder()
          .maximumSize(Integer.getInteger("routes.remembered", 2_000))
          .executor(Runnable::run)
          .build(
              trip ->
                  BidirectionalDijkstraShortestPath.findPathBetween(streets, trip.from, trip.to));

  Town() {
    var random = new Random(7);
    for (int i = 0; i < SIDE * SIDE; i++) {
      int x = i % SIDE * BLOCK_METRES + random.nextInt(60);
      int y = i / SIDE * BLOCK_METRES + random.nextInt(60);
      crossings.add(new Coordinate(x, y));
      index.insert(new Envelope(place(i)), i);
      streets.addVertex(i);
      for (int other : new int[] {i % SIDE > 0 ? i - 1 : -1, i - SIDE}) {
        if (other >= 0) {
          double slowness = 1 + random.nextDouble();
          streets.setEdgeWeight(
              streets.addEdge(i, other), slowness * place(i).distance(place(other)));
        }
      }
    }
  }

  Coordinate place(int crossing) {
    return crossings.get(crossing);
  }

  GraphPath<Integer, DefaultWeightedEdge> path(int from, int to) {
    return paths.get(new Trip(from, to));
  }

  List<Integer> crossingsIn(Envelope box) {
    List<Integer> found = new ArrayList<>();
    index.query(box, crossing -> found.add((Integer) crossing));
    return found;
  }
}
