package dev.convoy.simulation;

import org.jspecify.annotations.Nullable;

/** A fault sequence that violates {@link #invariant} if one rule of the protocol is missing. */
enum FaultScript {
  DELAYED_HEARTBEAT_RESPONSE(Invariant.SINGLE_WRITABLE_REGION),
  COMMIT_AFTER_FAILOVER(Invariant.SINGLE_WRITABLE_REGION),
  CONDITIONAL_WRITES_IN_TWO_EPOCHS(Invariant.CONDITIONS_HOLD);

  final Invariant invariant;

  FaultScript(Invariant invariant) {
    this.invariant = invariant;
  }

  /**
   * Returns the violated invariant with a description, or null. The signature has only JDK types,
   * so that a test can call it in a mutant's class loader.
   */
  static @Nullable String findFailure(String scriptName, long seed) {
    return Simulation.findFailure(valueOf(scriptName).createRun(seed), null);
  }

  private Runnable createRun(long seed) {
    return switch (this) {
      case DELAYED_HEARTBEAT_RESPONSE -> new LeaseScripts(seed)::delayHeartbeatResponse;
      case COMMIT_AFTER_FAILOVER -> new LeaseScripts(seed)::commitAfterFailover;
      case CONDITIONAL_WRITES_IN_TWO_EPOCHS ->
          new MergeScripts(seed)::writeConditionallyInTwoEpochs;
    };
  }
}
