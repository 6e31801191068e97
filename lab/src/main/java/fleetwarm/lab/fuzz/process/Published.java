package fleetwarm.lab.fuzz.process;

import java.util.List;

/** An entry as its publisher handed it to the cache: nothing is compressed or sealed yet. */
public record Published(String name, byte[] payload, List<List<byte[]>> parts) {}
