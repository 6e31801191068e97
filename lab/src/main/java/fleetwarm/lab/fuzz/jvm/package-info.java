/**
 * Puts the generated programs through {@code fleetwarm java}, in batches: a seeder, instances and
 * plain {@code java} must print the same. One thread checks a batch.
 */
package fleetwarm.lab.fuzz.jvm;
