/**
 * The training run behind the class-data archive, which {@code fleetwarm prepare} starts in a
 * process of its own. No instance ever runs this code.
 */
package fleetwarm.app.training;
