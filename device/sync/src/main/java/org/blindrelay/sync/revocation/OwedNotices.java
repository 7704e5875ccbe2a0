package org.blindrelay.sync.revocation;

import static java.util.stream.Collectors.toList;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.List;
import org.blindrelay.access.Relocations;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;

/**
 * The clusters that go on serving until this device has brought them the notice of moving that it
 * signed. Needs the lock.
 */
public final class OwedNotices {
  private static final byte LEFT = 1;
  private static final byte CHOSEN = 2;

  private final Engine engine;

  public OwedNotices(Engine engine) {
    this.engine = engine;
  }

  public void owe(PublicKey cluster) {
    engine.write(new Batch().put(PRIVATE, key(cluster), new byte[] {LEFT}));
  }

  /**
   * For the cluster that this device's notice leads to. If one outranks that whose signer had
   * missed it, nobody else will close that cluster.
   */
  public void oweIfOverruled(PublicKey cluster) {
    engine.write(new Batch().put(PRIVATE, key(cluster), new byte[] {CHOSEN}));
  }

  public void settle(PublicKey cluster) {
    engine.write(new Batch().delete(PRIVATE, key(cluster)));
  }

  /** One that the organization has come back to is owed nothing. */
  public List<ClusterMap> clusters(RevocationList list) {
    return list.relocations().formerClusters().stream()
        .filter(former -> isOwed(former, list.relocations()))
        .collect(toList());
  }

  private boolean isOwed(ClusterMap former, Relocations relocations) {
    byte[] row = engine.get(PRIVATE, key(former.cluster()));
    return row != null && (row[0] == LEFT || !relocations.hasNoticeLeaving(former));
  }

  private static byte[] key(PublicKey cluster) {
    return new Encoder().raw(PrivateRow.NOTICE_OWED.key()).id(cluster).toBytes();
  }
}
