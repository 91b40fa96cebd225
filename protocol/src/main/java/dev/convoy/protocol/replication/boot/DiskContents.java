package dev.convoy.protocol.replication.boot;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.DiskPosition;
import dev.convoy.protocol.replication.LogReplay;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a node found on its disk at boot.
 *
 * @param position what the disk has recorded of the metadata that its copies depend on
 * @param isFileCopy whether the files are known to have been copied since the last boot
 * @param copies the result of {@link LogReplay#listCopies}
 * @param unreadableCopies by copy id, why the files could not be opened
 * @param excludedCopyIds copies that are listed although they have been set aside or deleted
 * @param isLogDamaged whether the write-ahead log is missing or could not be replayed to its end
 * @param scannedCopies for a damaged log, the copies that all its intact frames yield
 * @param damagedShards the shards for which an earlier boot has recorded a lost log
 */
public record DiskContents(
    BootRecord bootRecord,
    DiskPosition position,
    boolean isFileCopy,
    List<RecoveredCopy> copies,
    Map<Long, String> unreadableCopies,
    Set<Long> excludedCopyIds,
    boolean isLogDamaged,
    List<RecoveredCopy> scannedCopies,
    Set<ShardId> damagedShards) {}
