/**
 * Replication: one node's part in forming a cluster, catching up, pulling from peers and knowing
 * when a read is complete. It is a state machine that is handed a clock, a network and a disk, and
 * only the replica thread touches it.
 *
 * <p>Vocabulary. Each node keeps a <em>log</em> of what it stored, numbered in its own order. A
 * <em>run</em> is one start of a node, with a random id. A <em>position</em> is a run and a number
 * in the log. A node has <em>lost data</em> when its disk is known to lack something that it
 * acknowledged, and is <em>confirmed</em> once it has ruled that out. An <em>incarnation</em> says
 * which of two processes under one name is the later. A <em>round</em> is a pull from one peer up
 * to the end of that peer's log; since every saved entry is in the logs of a majority, rounds from
 * a majority bring all that was saved before they began. A <em>stake</em> is a node's hold or vote
 * in an attempt to retire a build.
 */
package fleetwarm.node.replica;
