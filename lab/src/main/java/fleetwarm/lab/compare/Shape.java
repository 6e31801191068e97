package fleetwarm.lab.compare;

import fleetwarm.lab.stock.JvmOptions.Collector;

/** The pods that a start is timed on. */
enum Shape {
  SMALL(1, Collector.SERIAL),
  USUAL(2, Collector.G1),
  ZGC(2, Collector.Z);

  final int cores;
  final Collector collector;

  Shape(int cores, Collector collector) {
    this.cores = cores;
    this.collector = collector;
  }
}
