package dev.convoy.protocol.replication;

import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.replication.log.TermHistory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A primary that must not act in its term again, and asks the controller for a new one. */
final class ResignedPrimary implements CopyRole {
  private final ShardCopy copy;
  private final @Nullable TermHistory retainedHistory;
  private boolean reportDue = true;

  ResignedPrimary(ShardCopy copy, @Nullable TermHistory retainedHistory) {
    this.copy = copy;
    this.retainedHistory = retainedHistory;
  }

  /**
   * Returns null unless this copy has the best log, and may lead the next term without an election.
   */
  @Nullable TermHistory findRetainedHistory() {
    return retainedHistory;
  }

  @Override
  public Kind getKind() {
    return Kind.RESIGNED_PRIMARY;
  }

  @Override
  public void collectReports(boolean repeat, List<ShardReport> reports) {
    if (repeat || reportDue) {
      reportDue = false;
      reports.add(copy.createReport().setNominatePrimary(copy.getPlacement().getPrimary()).build());
    }
  }
}
