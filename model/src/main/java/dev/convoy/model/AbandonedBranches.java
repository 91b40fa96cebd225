package dev.convoy.model;

import java.util.Set;

/**
 * The branches whose operations a copy may discard although its upstream lacks them: those of
 * {@code epochs}, and all before {@code firstRequired}.
 */
public record AbandonedBranches(Set<Long> epochs, Branch firstRequired) {
  public static final AbandonedBranches NONE = new AbandonedBranches(Set.of(), Branch.NONE);

  public boolean contains(Branch branch) {
    return epochs.contains(branch.epoch()) || branch.compareTo(firstRequired) < 0;
  }
}
