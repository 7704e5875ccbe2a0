package org.blindrelay.membership.ratis;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.blindrelay.membership.link.Calls;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.control.Note;
import org.blindrelay.wire.control.Raft;
import org.blindrelay.wire.control.Seating;

/**
 * Carries Ratis's requests over the nodes' control links, so that it needs no port and no keys of
 * its own. Ratis calls it on its own threads, and waits.
 */
final class LinkRpc implements RaftServerRpc {
  private static final long CALL_MILLIS = 2000;
  private static final String MEMBER = "node-";

  final Loop loop;
  private final Calls calls;
  private final long ballot;
  private final Map<Long, CompletableFuture<Note>> waiting = new ConcurrentHashMap<>();
  private final AtomicLong lastCall = new AtomicLong();
  private volatile boolean closed;

  /** Runs on the loop. */
  Runnable beforeCall = () -> {};

  LinkRpc(Loop loop, Calls calls, Seating seating) {
    this.loop = loop;
    this.calls = calls;
    this.ballot = seating.getBallot();
  }

  static RaftPeerId member(int node) {
    return RaftPeerId.valueOf(MEMBER + node);
  }

  /** Has a server answer another member's request. */
  static Raft.Builder serve(RaftServer server, Raft request) throws IOException {
    Raft.Builder reply = Raft.newBuilder();
    if (request.hasVote()) {
      RequestVoteRequestProto vote =
          RequestVoteRequestProto.parseFrom(request.getVote().toByteArray());
      return reply.setVote(Wire.bytes(server.requestVote(vote).toByteArray()));
    }
    AppendEntriesRequestProto append =
        AppendEntriesRequestProto.parseFrom(request.getAppend().toByteArray());
    return reply.setAppend(Wire.bytes(server.appendEntries(append).toByteArray()));
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    Raft.Builder vote = Raft.newBuilder().setVote(Wire.bytes(request.toByteArray()));
    return RequestVoteReplyProto.parseFrom(
        call(request.getServerRequest(), vote).getVote().toByteArray());
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    Raft.Builder append = Raft.newBuilder().setAppend(Wire.bytes(request.toByteArray()));
    return AppendEntriesReplyProto.parseFrom(
        call(request.getServerRequest(), append).getAppend().toByteArray());
  }

  private Raft call(RaftRpcRequestProto header, Raft.Builder request) throws IOException {
    String to = header.getReplyId().toStringUtf8();
    CompletableFuture<Note> reply = new CompletableFuture<>();
    long call = lastCall.incrementAndGet();
    waiting.put(call, reply);
    try {
      if (closed || !to.startsWith(MEMBER)) {
        throw new IOException(to + " is not sitting");
      }
      int node = Integer.parseInt(to.substring(MEMBER.length()));
      Note.Builder note = Note.newBuilder().setRaft(request.setBallot(ballot));
      loop.execute(
          () -> {
            beforeCall.run();
            calls.call(node, note, CALL_MILLIS, reply::complete);
          });
      if (!reply.get().hasRaft()) {
        throw new IOException(reply.get().getFailure());
      }
      return reply.get().getRaft();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException e) {
      throw new IOException(e);
    } finally {
      waiting.remove(call);
    }
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    throw new IOException("a sitting keeps its whole log, and has no snapshots");
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("a sitting's leader never hands over");
  }

  @Override
  public void close() {
    closed = true;
    waiting.values().forEach(reply -> reply.complete(Calls.failure("the sitting is over").build()));
  }

  @Override
  public RpcType getRpcType() {
    return new LinkRpcType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved("none", 0);
  }

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {}
}
