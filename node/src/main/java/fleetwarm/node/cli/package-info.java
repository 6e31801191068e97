/** The commands that run and manage the cache. Each runs on the main thread. */
package fleetwarm.node.cli;
