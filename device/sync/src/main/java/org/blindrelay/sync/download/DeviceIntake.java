package org.blindrelay.sync.download;

import java.util.List;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.Statement;
import org.blindrelay.reconcile.Intake;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.attachments.AttachmentDownload;

/**
 * What a device wants with an item: its own wrapped keys, and the attachments of a bundle from
 * before 0.4.0. Other attachments are left to an {@link AttachmentDownload}.
 */
public abstract class DeviceIntake implements Intake {
  private static final int WINDOW_BYTES = 4 * 1024 * 1024;

  public final SyncHost host;
  private final DownloadRoom room;

  public DeviceIntake(SyncHost host) {
    this.host = host;
    this.room = new DownloadRoom(host);
  }

  @Override
  public void receiving(int bytes) {
    room.take(bytes);
  }

  @Override
  public VerifiedStore verifiedStore() {
    return host.verifiedStore();
  }

  @Override
  public int windowBytes() {
    return WINDOW_BYTES;
  }

  @Override
  public List<Hash> wantedParts(Item item) {
    if (item instanceof Statement record) {
      return record.isCache() ? List.of() : SpaceAccess.partsFor(host.signer().publicKey(), record);
    }
    return item instanceof Bundle ? item.parts() : List.of();
  }

  @Override
  public List<Hash> wantedChildren(Item item, Hash part, List<Hash> children) {
    if (item instanceof Statement) {
      byte[] sheet = verifiedStore().store().space(item.space()).part(part);
      return sheet == null
          ? List.of()
          : SpaceAccess.childrenFor(host.signer().publicKey(), Part.decode(sheet));
    }
    return children;
  }

  /** A missing key is reported and repaired, and must not keep a removal from being seen. */
  @Override
  public boolean mayLackParts(Item item) {
    return item instanceof Statement;
  }
}
