package org.blindrelay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.gateway.ByteBudget.Lack;
import org.blindrelay.reconcile.ManualLoop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.junit.jupiter.api.Test;

class ByteBudgetTest {
  private final ClusterMap map = ReadFanOutTest.threeNodes(new Random(1));
  private final Throttle throttle = new Throttle(() -> true, 0);
  private final ByteBudget budget =
      new ByteBudget(
          new ManualLoop(), 0, 1, 256 << 20, () -> map, node -> false, node -> false, throttle);
  private long requests;

  /** Returns how many uploads of half a MiB go on while none is answered. */
  private int uploadsThatFit(boolean backlog) {
    Put.Builder put = Put.newBuilder().setSpace(Wire.bytes(Hash.ZERO)).setBacklog(backlog);
    put.addParts(Wire.bytes(new byte[512 * 1024]));
    for (int count = 0; ; count++) {
      Frame upload = Frame.newBuilder().setRequest(++requests).setPut(put).build();
      if (budget.lack(1, null, upload) != Lack.NOTHING) {
        return count;
      }
      List.of(0, 1, 2).forEach(node -> budget.sent(node, upload));
    }
  }

  private void overload() {
    throttle.update(200);
    throttle.update(400);
  }

  @Test
  void photosLeaveMostOfTheWindowToText() {
    assertThat(uploadsThatFit(true)).isEqualTo(4);
    assertThat(uploadsThatFit(false)).isEqualTo(12);
  }

  @Test
  void photosThatFillANarrowedWindowHoldUpNoText() {
    overload();
    assertThat(uploadsThatFit(true)).isEqualTo(1);
    assertThat(uploadsThatFit(false)).isEqualTo(1);
  }
}
