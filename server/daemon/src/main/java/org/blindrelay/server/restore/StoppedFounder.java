package org.blindrelay.server.restore;

import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.trust.OwnStore;
import org.blindrelay.membership.trust.Restoration.Candidate;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.server.CharterFile;
import org.blindrelay.server.Disk;
import org.blindrelay.server.NodeDirectory;
import org.blindrelay.wire.control.Keys;

/** A node's folder, whose lock the caller holds. */
final class StoppedFounder implements Founder {
  private final NodeDirectory folder;
  private final int number;
  private final ClusterConfig charter;
  private final StoreTrust trust;

  StoppedFounder(NodeDirectory folder, int number) {
    this.folder = folder;
    this.number = number;
    this.charter = CharterFile.read(folder.path());
    folder.storeFiles().upgrade(number);
    this.trust = folder.trust(number, charter);
  }

  ClusterConfig charter() {
    return charter;
  }

  boolean wasRestored() {
    return trust.is(OwnStore.State.RESTORED);
  }

  @Override
  public Candidate candidate() {
    return new Candidate(number, charter.map().nodes().get(number).address(), trust.origin(), true);
  }

  @Override
  public boolean lacksStore() {
    return trust.lacksStore();
  }

  @Override
  public Keys makeKeys() {
    return folder.prepareUnusedIdentity(charter.map());
  }

  @Override
  public void join(ClusterConfig first) {
    CharterFile.write(folder.path(), first);
    trust.learn(first);
    folder.takeUpNextIdentity(first.map());
    Disk.delete(folder.stranded());
  }
}
