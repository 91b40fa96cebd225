package dev.convoy.simulation;

import java.util.List;

class ReplicationMutationTest extends MutationTestCase {
  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "a backup acknowledges before fsync",
            "replication.ReceiverSession",
            "node.logWriter.runWhenDurable(() -> acknowledge(header.frameNumber()));",
            "acknowledge(header.frameNumber());"),
        new Mutation(
                "half of the voters count as a majority",
                "replication.log.Quorum",
                "values[(values.length - 1) / 2]",
                "values[values.length / 2]")
            .withScript(FaultScript.TWO_VOTERS),
        new Mutation(
            "an election does not compare logs",
            "replication.log.Election",
            "if (own.end() >= committedEnd",
            "if (true || own.end() >= committedEnd"),
        new Mutation(
            "an old or empty disk votes",
            "replication.log.Election",
            "vote -> !vote.abstaining()",
            "vote -> true"),
        new Mutation(
            "a backup keeps records of a superseded term",
            "replication.log.LogWindow",
            "while (end > newEnd)",
            "while (false && end > newEnd)"),
        new Mutation(
            "followers receive uncommitted records",
            "replication.Feed",
            "return mode == Wire.Mode.VOTER ?",
            "return mode != Wire.Mode.SEARCH_REPLICA ?"),
        new Mutation(
            "a duplicated frame is processed again",
            "replication.ReceiverSession",
            "else if (header.frameNumber() == receivedFrameCount)",
            "else"),
        new Mutation(
            "a deposed primary vouches for freshness",
            "replication.ShardCopy",
            "primary.findConfirmedAtNanos(nowNanos)",
            "nowNanos"),
        new Mutation(
            "a deposed primary answers a realtime read",
            "replication.Confirmations",
            "request.primary.findConfirmedNumber() >= request.number",
            "request.primary.findConfirmedNumber() > 0"),
        new Mutation(
            "a copy is fresh before it has applied the vouched records",
            "replication.Subscription",
            "freshAtNanos, sourceCommittedEnd,",
            "freshAtNanos, 0,"),
        new Mutation(
            "a copy stays idle while records arrive",
            "replication.CopyActivity",
            "copy.setIdleGroup(null);",
            "copy.setIdleGroup(null); copy.status.setIdleGroup(group);"),
        new Mutation(
            "every disk is treated as current",
            "replication.boot.BootValidator",
            "this.diskIsCurrent = diskIsCurrent;",
            "this.diskIsCurrent = true;"),
        new Mutation(
            "log segments are deleted although their records are not flushed",
            "replication.LogRetention",
            "copy.host.getFlushedEnd() >= requiredEnd",
            "true"),
        new Mutation(
            "log segments are deleted before a failed copy's records are saved",
            "replication.LogRetention",
            "&& !node.damagedShards.isAnySettingAside()",
            ""),
        new Mutation(
            "an empty copy supersedes a failed one that is not set aside yet",
            "replication.ReplicationNode",
            "!node.damagedShards.isSettingAside(copy.shardId)",
            "true"),
        new Mutation(
            "damaged files are deleted before their replacement has caught up",
            "replication.CopyFailurePolicy",
            "return copy.intake.hasCaughtUp()",
            "return true"),
        new Mutation(
            "a restart forgets that a copy was damaged",
            "replication.boot.BootValidator",
            "lostLogs.forEach(node::restoreDamage);",
            ""),
        new Mutation(
            "an election ignores lost logs",
            "replication.log.Election",
            "&& !allowsLoss &&",
            "&& false &&"),
        new Mutation(
            "a restarted primary keeps its term",
            "controller.placement.Nodes",
            "shard.getPrimary().equals(restartedNode)",
            "false"));
  }
}
