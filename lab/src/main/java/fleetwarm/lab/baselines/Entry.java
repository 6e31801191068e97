package fleetwarm.lab.baselines;

import java.util.List;

/** An entry as tiering publishes it: its code, and its encoded claims part by part. */
record Entry(String name, byte[] payload, List<List<byte[]>> parts) {}
