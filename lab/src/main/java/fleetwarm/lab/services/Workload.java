package fleetwarm.lab.services;

/** All that one instance is given, and the responses that it must give. */
public record Workload(Guest guest, Mix mix, Script requests, Script responses) {}
