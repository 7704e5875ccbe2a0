package org.blindrelay.membership.ratis;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.blindrelay.wire.control.Seating;

/** How Ratis is set up for one sitting. */
final class RatisSettings {
  private RatisSettings() {}

  /** Empty seats stand for the voters that are away, so that Raft's majority is the quorum. */
  static RaftGroup group(Seating seating) {
    List<RaftPeer> peers = new ArrayList<>();
    seating.getMembersMap().keySet().stream()
        .sorted()
        .forEach(node -> peers.add(RaftPeer.newBuilder().setId(LinkRpc.member(node)).build()));
    while (peers.size() / 2 + 1 < seating.getQuorum()) {
      peers.add(RaftPeer.newBuilder().setId("empty-" + peers.size()).build());
    }
    UUID id = new UUID(seating.getVotersSince(), seating.getBallot());
    return RaftGroup.valueOf(RaftGroupId.valueOf(id), peers);
  }

  static RaftProperties properties(Path folder) {
    RaftProperties settings = new RaftProperties();
    RaftConfigKeys.Rpc.setType(settings, new LinkRpcType());
    RaftServerConfigKeys.setStorageDir(settings, List.of(folder.toFile()));
    // A pause of the process must not close the server behind the voter's back.
    RaftServerConfigKeys.setCloseThreshold(settings, TimeDuration.valueOf(365, DAYS));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(settings, millis(1000));
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(settings, false);
    Rpc.setFirstElectionTimeoutMin(settings, millis(50));
    Rpc.setFirstElectionTimeoutMax(settings, millis(400));
    Rpc.setTimeoutMin(settings, millis(800));
    Rpc.setTimeoutMax(settings, millis(1500));
    Rpc.setSleepTime(settings, millis(100));
    Log.setLogMetadataEnabled(settings, false);
    Log.setPreallocatedSize(settings, SizeInBytes.valueOf(256 << 10));
    Log.setSegmentCacheNumMax(settings, 2);
    Log.Appender.setBufferByteLimit(settings, RatisLog.MAX_ENTRY);
    return settings;
  }

  private static TimeDuration millis(long count) {
    return TimeDuration.valueOf(count, MILLISECONDS);
  }
}
