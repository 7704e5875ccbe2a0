package org.blindrelay.membership.ratis;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;
import org.blindrelay.format.FormatException;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.consensus.ConfigStateMachine;
import org.blindrelay.wire.control.Accepted;
import org.blindrelay.wire.control.CharterUpdate;
import org.blindrelay.wire.control.Seating;

/** Reads the log that Ratis left behind, without starting Ratis on it. */
final class RatisLog {
  static final SizeInBytes MAX_ENTRY = SizeInBytes.valueOf(4 << 20);

  private RatisLog() {}

  /** A torn end was never acknowledged, and any other damage is like a disk rolled back. */
  static Accepted read(List<Path> files, Seating seating) throws IOException {
    ConfigStateMachine configStateMachine = new ConfigStateMachine(seating);
    AtomicReference<LogEntryProto> last = new AtomicReference<>();
    List<LogSegmentPath> segments =
        files.stream()
            .map(LogSegmentPath::matchLogSegment)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
            .toList();
    for (LogSegmentPath segment : segments) {
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          MAX_ENTRY,
          CorruptionPolicy.WARN_AND_RETURN,
          null,
          entry -> {
            LogEntryProto before = last.get();
            if (entry.getIndex() == (before == null ? 0 : before.getIndex() + 1)) {
              last.set(entry);
              add(configStateMachine, entry);
            }
          });
    }
    LogEntryProto end = last.get();
    return end == null
        ? configStateMachine.accepted(0, 0)
        : configStateMachine.accepted(end.getTerm(), end.getIndex() + 1);
  }

  static void add(ConfigStateMachine configStateMachine, LogEntryProto entry) {
    if (entry.hasStateMachineLogEntry()) {
      try {
        byte[] data = entry.getStateMachineLogEntry().getLogData().toByteArray();
        configStateMachine.add(ClusterConfig.of(CharterUpdate.parseFrom(data)));
      } catch (InvalidProtocolBufferException e) {
        throw new FormatException("an entry in the voters' log is malformed", e);
      }
    }
  }
}
