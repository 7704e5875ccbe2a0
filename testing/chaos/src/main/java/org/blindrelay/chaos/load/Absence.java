package org.blindrelay.chaos.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.blindrelay.access.Role;
import org.blindrelay.chaos.load.Reports.Copy;
import org.blindrelay.client.Space;

/**
 * The devices' side of a rollback of the whole cluster. Some have an edit acked and go away, and
 * come back to a cluster that has lost it, while the administrator goes on writing. Each has one
 * space, so that its sync can end in one round. The spaces differ in size, since a sync may treat a
 * small one differently.
 */
public final class Absence implements AutoCloseable {
  private static final Duration SYNC_LIMIT = Duration.ofSeconds(60);
  private static final int MORE_BUNDLES_IN_EACH = 70;
  private static final int SYNCS_AFTER_RETURN = 3;

  private final Homes homes;
  private final Observer observer;
  private final Reports reports;
  private final Tablet admin;
  private final Random random;
  private final List<Tablet> travellers = new ArrayList<>();

  Absence(Homes homes, Observer observer, Reports reports, Tablet admin, Random random) {
    this.homes = homes;
    this.observer = observer;
    this.reports = reports;
    this.admin = admin;
    this.random = random;
  }

  /** Makes the history that the backups will have. */
  public void begin() {
    for (String name : Homes.TRAVELLERS) {
      int bundles = travellers.size() * MORE_BUNDLES_IN_EACH + random.nextInt(20);
      Tablet traveller = new Tablet(name, observer, () -> homes.open(name));
      travellers.add(traveller);
      Space space = admin.device().createSpace(spaceOf(traveller));
      observer.name(space.id(), spaceOf(traveller));
      space.add(name, Role.WRITER);
      reports.create(copy(admin, spaceOf(traveller)));
      write(admin, spaceOf(traveller), 1 + bundles);
      homes.connectIfStranded(traveller.device());
      traveller.sync(SYNC_LIMIT);
    }
  }

  /** Has edits acked that no other device sees. */
  public void leave() {
    travellers.forEach(traveller -> write(traveller, spaceOf(traveller), 1));
  }

  /** With news before each sync, no log's length gives the loss away. */
  public void comeBack() {
    for (int sync = 0; sync < SYNCS_AFTER_RETURN; sync++) {
      for (Tablet traveller : travellers) {
        write(admin, spaceOf(traveller), 1 + random.nextInt(3));
        traveller.sync(SYNC_LIMIT);
      }
    }
    admin.sync(SYNC_LIMIT);
  }

  @Override
  public void close() {
    travellers.forEach(Tablet::close);
  }

  private void write(Tablet tablet, String space, int bundles) {
    for (int i = 0; i < bundles; i++) {
      reports.edit(copy(tablet, space), random);
      tablet.sync(SYNC_LIMIT);
    }
  }

  private static String spaceOf(Tablet traveller) {
    return "ship-of-" + traveller.name;
  }

  private static Copy copy(Tablet tablet, String space) {
    return Copy.of(tablet, space, tablet.device().space(space), 0);
  }
}
