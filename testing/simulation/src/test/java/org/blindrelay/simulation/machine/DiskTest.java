package org.blindrelay.simulation.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.store.Engine.Table.BODIES;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.junit.jupiter.api.Test;

class DiskTest {
  @Test
  void itAccountsForExactlyTheBodiesThatSomeDurableRowHolds() {
    Scheduler scheduler = new Scheduler(1, null);
    Random random = new Random(1);
    Disk disk = new Disk(scheduler, MILLI, body -> List.of());
    for (int step = 0; step < 1000; step++) {
      Batch batch = new Batch();
      for (int writes = random.nextInt(4); writes >= 0; writes--) {
        byte[] key = {(byte) random.nextInt(4)};
        if (random.nextBoolean()) {
          batch.put(BODIES, key, new byte[] {(byte) random.nextInt(3)});
        } else {
          batch.delete(BODIES, key);
        }
      }
      Engine engine = disk.open(new Program(scheduler, "bench", 1));
      engine.write(batch);
      switch (random.nextInt(4)) {
        case 0 -> disk.losePower();
        case 1 -> disk = disk.backUp();
        default -> engine.sync();
      }

      List<ByteString> held = new ArrayList<>();
      disk.forEachValue(held::add);
      assertThat(disk.bodies()).containsAll(held).allMatch(held::contains);
    }
  }
}
