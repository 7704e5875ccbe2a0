package org.blindrelay.membership.ratis;

import java.lang.invoke.VarHandle;
import java.nio.LongBuffer;
import java.util.UUID;
import org.blindrelay.membership.consensus.ConsensusStorage.Tenure;
import org.blindrelay.wire.control.Accepted;
import org.blindrelay.wire.control.Turn;
import org.jspecify.annotations.Nullable;

/**
 * What a voter has shown of its disk, in memory that may outlive its process. Each change is noted
 * before it is shown, and a kill at any point can only cost the proof.
 */
public final class ChamberMark {
  public static final int LONGS = 5;

  private static final int PLEDGE = 0;
  private static final int LOG_END = 1;
  private static final int SINCE = 2;
  private static final int TURN = 3;
  private static final int PROCESS = 4;

  private final LongBuffer memory;

  /** Takes memory that was all zeros at first. */
  public ChamberMark(LongBuffer memory) {
    this.memory = memory;
  }

  /** One that ends with this process. */
  public ChamberMark() {
    this(LongBuffer.allocate(LONGS));
  }

  void saved(byte[] pledge) {
    put(PLEDGE, fingerprint(pledge));
  }

  boolean isLastSaved(byte[] pledge) {
    return memory.get(PLEDGE) == fingerprint(pledge);
  }

  private static long fingerprint(byte[] pledge) {
    return UUID.nameUUIDFromBytes(pledge).getLeastSignificantBits();
  }

  void logged(long term, long entries) {
    put(LOG_END, end(term, entries));
  }

  boolean isAllLogged(Accepted log) {
    return end(log.getTerm(), log.getEntries()) >= memory.get(LOG_END);
  }

  private static long end(long term, long entries) {
    return term << Integer.SIZE | entries;
  }

  @Nullable Tenure tenure() {
    Turn turn =
        Turn.newBuilder().setNumber(memory.get(TURN)).setProcess(memory.get(PROCESS)).build();
    return memory.get(SINCE) == 0 ? null : new Tenure(memory.get(SINCE), turn);
  }

  void note(Tenure tenure) {
    forgetTenure();
    put(TURN, tenure.turn().getNumber());
    put(PROCESS, tenure.turn().getProcess());
    put(SINCE, tenure.since());
  }

  void forgetTenure() {
    put(SINCE, 0);
  }

  private void put(int index, long value) {
    memory.put(index, value);
    VarHandle.storeStoreFence();
  }
}
