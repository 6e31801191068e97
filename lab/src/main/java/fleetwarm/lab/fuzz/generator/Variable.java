package fleetwarm.lab.fuzz.generator;

/** A local, parameter or static, by the name that reaches it. */
record Variable(String name, Type type, boolean assignable) {}
