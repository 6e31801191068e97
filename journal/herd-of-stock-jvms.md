# A herd of 800 stock JVMs

## The question

When 800 seeded stock JVMs start at once, each on its own core, and the two busiest of five nodes lose power in the middle of the packs, how much more does a start lose than a lone one?
The gate is twice as much.

One machine of 32 cores cannot say. It holds 20 such starts beside the nodes, whose packs of 6 MB cross loopback in a moment, and a killed process resets its connections where a machine
without power stays silent. The smallest cluster that can say has 800 cores for the instances and five nodes of four.
