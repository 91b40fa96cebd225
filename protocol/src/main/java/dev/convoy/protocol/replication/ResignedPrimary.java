package dev.convoy.protocol.replication;

import dev.convoy.model.proto.ShardReport;
import java.util.List;

/** A primary that must not act in its term again, and asks the controller for a new one. */
final class ResignedPrimary implements CopyRole {
  private final ShardCopy copy;
  private boolean reportDue = true;

  ResignedPrimary(ShardCopy copy) {
    this.copy = copy;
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
