/**
 * A second user of the cache, with no interpreter or optimizer of ours: a rules engine that folds
 * its settings into plans, and shares the plans with its twins.
 *
 * <p>An engine and its settings belong to one thread. The client's threads touch only the queue in
 * {@link fleetwarm.examples.rules.RulesEngine}.
 */
package fleetwarm.examples.rules;
