package org.blindrelay.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.format.Part;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.ManualLoop;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.junit.jupiter.api.Test;

class ErasureTest {
  @Test
  void aPartitionGoesWholeEvenIfItsBodiesCannotBeRead() {
    Engine disk = new MemoryEngine();
    PublicKey owner = PublicKey.fromBytes(new byte[32]);
    for (int partition = 1; partition <= 2; partition++) {
      SpaceStore space = new Store(disk, partition).space(Notice.inboxOf(owner));
      for (int i = 0; i < 400; i++) {
        Hash id = Domain.PART.begin().varint(i).hash();
        space.add(new Verifier().verify(new Notice(owner, id, id)), new Batch());
        space.addPart(Part.of(List.of(), new Encoder().varint(i).toBytes()));
      }
    }
    Engine damaged =
        new ForwardingEngine(disk) {
          @Override
          public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
            if (table == Table.BODIES) {
              throw new DamagedException("a bad sector", new IOException());
            }
            super.scan(table, from, to, visitor);
          }
        };
    ManualLoop loop = new ManualLoop();
    new Erasure(damaged, loop, 1, () -> {}).start();
    loop.advance(1000);

    assertThat(Erasure.partitionsOn(disk)).containsExactly(2);
    List<Byte> partitionOfEachBody = new ArrayList<>();
    disk.scan(Engine.Table.BODIES, new byte[1], (key, body) -> partitionOfEachBody.add(key[1]));
    assertThat(partitionOfEachBody).hasSize(800).containsOnly((byte) 2);
  }
}
