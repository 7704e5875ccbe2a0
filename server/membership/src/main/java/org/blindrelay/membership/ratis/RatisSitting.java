package org.blindrelay.membership.ratis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.consensus.ConfigStateMachine;
import org.blindrelay.membership.consensus.ConsensusGroup;
import org.blindrelay.membership.link.Calls;
import org.blindrelay.wire.control.Note;
import org.blindrelay.wire.control.Raft;
import org.blindrelay.wire.control.Seating;
import org.jspecify.annotations.Nullable;

/** A sitting as a Ratis server, which elects the leader, and replicates and fsyncs the log. */
final class RatisSitting implements ConsensusGroup {
  /** Ratis logs each election and each member that is away. Held so that its level is kept. */
  private static final Logger RATIS_LOG = Logger.getLogger("org.apache.ratis");

  private final LinkRpc rpc;
  private final ChamberMark mark;
  private final RaftGroup group;
  private final Consumer<ClusterConfig> decided;
  private final ExecutorService threads = Executors.newCachedThreadPool(RatisSitting::thread);
  private final ClientId client = ClientId.randomId();
  private final CompletableFuture<RaftServer> server;
  private @Nullable ClusterConfig last;
  private long proposals;
  private boolean proposing;
  private boolean closed;

  private RatisSitting(
      Path folder,
      int self,
      Seating seating,
      LinkRpc rpc,
      ChamberMark mark,
      Consumer<ClusterConfig> decided) {
    this.rpc = rpc;
    this.mark = mark;
    this.group = RatisSettings.group(seating);
    this.decided = decided;
    // Loading Ratis takes a while, and the loop must go on answering meanwhile.
    this.server = CompletableFuture.supplyAsync(() -> build(folder, self, seating), threads);
  }

  static ConsensusGroup start(
      Path folder,
      int self,
      Seating seating,
      LinkRpc rpc,
      ChamberMark mark,
      Consumer<ClusterConfig> decided) {
    RATIS_LOG.setLevel(Level.SEVERE);
    RatisSitting sitting = new RatisSitting(folder, self, seating, rpc, mark, decided);
    rpc.beforeCall = sitting::markLog;
    return sitting;
  }

  /** Call it before anything leaves that may rest on the log. */
  private void markLog() {
    try {
      TermIndex end =
          closed
              ? null
              : server.join().getDivision(group.getGroupId()).getRaftLog().getLastEntryTermIndex();
      if (end != null) {
        mark.logged(end.getTerm(), end.getIndex() + 1);
      }
    } catch (IOException | RuntimeException e) {
      mark.forgetTenure();
    }
  }

  private RaftServer build(Path folder, int self, Seating seating) {
    Parameters parameters = new Parameters();
    parameters.put(rpc.getRpcType().name(), rpc, LinkRpc.class);
    try {
      RaftServer built =
          RaftServer.newBuilder()
              .setServerId(LinkRpc.member(self))
              .setGroup(group)
              .setOption(RaftStorage.StartupOption.FORMAT)
              .setStateMachine(new Machine(new ConfigStateMachine(seating)))
              .setProperties(RatisSettings.properties(folder))
              .setParameters(parameters)
              .build();
      built.start();
      return built;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public @Nullable ClusterConfig lead() {
    DivisionInfo info = info();
    return info != null && info.isLeaderReady() && !proposing ? last : null;
  }

  @Override
  public boolean hasLeader() {
    DivisionInfo info = info();
    return info != null && info.isAlive() && info.getLeaderId() != null;
  }

  private @Nullable DivisionInfo info() {
    try {
      return server.isDone() ? server.join().getDivision(group.getGroupId()).getInfo() : null;
    } catch (IOException | RuntimeException e) {
      throw new BlindrelayException("the voters' log failed (" + e + "); check its disk", e);
    }
  }

  @Override
  public void propose(ClusterConfig next) {
    proposing = true;
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(server.join().getId())
            .setGroupId(group.getGroupId())
            .setCallId(++proposals)
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(ByteString.copyFrom(next.whole().toByteArray())))
            .build();
    threads.execute(
        () -> {
          try {
            server.join().submitClientRequest(request);
          } catch (IOException ignored) {
            // It no longer leads. Whoever does will propose what is still needed.
          } finally {
            rpc.loop.execute(() -> proposing = false);
          }
        });
  }

  @Override
  public void receive(Raft request, Consumer<Note.Builder> reply) {
    threads.execute(
        () -> {
          Note.Builder answer = answer(request);
          rpc.loop.execute(
              () -> {
                markLog();
                reply.accept(closed ? Calls.failure("the sitting is over") : answer);
              });
        });
  }

  private Note.Builder answer(Raft request) {
    try {
      return Note.newBuilder().setRaft(LinkRpc.serve(server.join(), request));
    } catch (IOException | RuntimeException e) {
      return Calls.failure(e.toString());
    }
  }

  @Override
  public void close() {
    closed = true;
    rpc.close();
    try {
      if (server.handle((built, failure) -> built != null).join()) {
        server.join().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      threads.shutdownNow();
    }
  }

  private static Thread thread(Runnable task) {
    Thread thread = new Thread(task, "sitting");
    thread.setDaemon(true);
    return thread;
  }

  /** The first entry of any kind to be committed also decides what the sitting started from. */
  private final class Machine extends BaseStateMachine {
    private final ConfigStateMachine configStateMachine;

    Machine(ConfigStateMachine configStateMachine) {
      this.configStateMachine = configStateMachine;
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
      super.notifyTermIndexUpdated(term, index);
      publish();
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
      LogEntryProto entry = transaction.getLogEntry();
      RatisLog.add(configStateMachine, entry);
      updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
      publish();
      return CompletableFuture.completedFuture(Message.EMPTY);
    }

    private void publish() {
      ClusterConfig clusterConfig = configStateMachine.clusterConfig();
      rpc.loop.execute(
          () -> {
            markLog();
            last = clusterConfig;
            decided.accept(clusterConfig);
          });
    }
  }
}
