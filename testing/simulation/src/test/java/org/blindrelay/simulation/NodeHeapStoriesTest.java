package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.wire.Put;
import org.junit.jupiter.api.Test;

/** What a node's replicas keep in memory, found by following their fields. */
class NodeHeapStoriesTest {
  private static final Pattern FOLLOWED =
      Pattern.compile(
          "org\\.blindrelay\\.(replica\\..*|reconcile\\.(VerifiedStore|RightsCache).*|format\\.SizedCache.*|store\\.Store)");

  @Test
  void aReceiptThatWaitsForALeaseHoldsNoUpload() throws ReflectiveOperationException {
    Quay quay = new Quay(HONEST, 3, 60 * MILLI);
    Hash space = quay.found(quay.anna, quay.ben);
    quay.world.tablets.forEach(quay::upToDate);
    quay.edit(quay.ben, space, 20);
    quay.loses = (from, frame) -> frame.hasRelease();
    quay.upToDate(quay.anna);

    List<SyncResult> results = new ArrayList<>();
    Uplink.sync(quay.ben.run(), SyncOptions.defaults(), results::add);
    int looksAtALease = 0;
    while (results.isEmpty()) {
      quay.scheduler.sleep(10 * MILLI);
      for (Server server : quay.world.servers) {
        List<Object> kept = keptBy(server);
        if (kept.stream().anyMatch(each -> each.getClass().getName().endsWith("PendingReceipt"))) {
          looksAtALease++;
        }
        assertThat(kept).noneMatch(each -> each instanceof Put put && put.getItemsCount() > 1);
      }
    }
    assertThat(looksAtALease).isGreaterThan(20);
    assertThat(results.get(0).problems()).isEmpty();
  }

  @Test
  void aSmallNodeKeepsTheRightsOfFewOfItsSpacesAndServesAll() throws ReflectiveOperationException {
    Quay quay = new Quay(1, new Scenario(HONEST, 3, 8, 1, 3, 0, 0, 0), 20 * MILLI);
    quay.world.bufferBytes = 1 << 19;
    quay.world.servers.forEach(Server::configure);
    quay.stopScrubbing();
    for (int ship = 0; ship < 200; ship++) {
      quay.edit(quay.admin, quay.found(quay.anna), 1);
    }
    assertThat(quay.syncPatiently(quay.admin).problems()).isEmpty();
    assertThat(quay.syncPatiently(quay.anna).changesReceived()).isEqualTo(200);
    quay.scheduler.sleep(10 * SECOND);

    for (Server server : quay.world.servers) {
      List<Object> kept = keptBy(server);
      assertThat(
              kept.stream()
                  .mapToLong(each -> each instanceof SpaceAccess one ? one.heapBytes() : 0)
                  .sum())
          .isBetween(1L, quay.world.bufferBytes);
      assertThat(kept).filteredOn(SpaceStore.class::isInstance).hasSizeBetween(1, 128);
    }
  }

  private static List<Object> keptBy(Server server) throws ReflectiveOperationException {
    Object shards = server;
    for (String name : List.of("current", "node", "shards")) {
      Field field = shards.getClass().getDeclaredField(name);
      field.setAccessible(true);
      shards = field.get(shards);
    }
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> next = new ArrayDeque<>(List.of(shards));
    while (!next.isEmpty()) {
      Object one = next.remove();
      if (seen.add(one)) {
        partsOf(one).stream().filter(Objects::nonNull).forEach(next::add);
      }
    }
    return new ArrayList<>(seen);
  }

  private static Collection<?> partsOf(Object whole) throws IllegalAccessException {
    if (whole instanceof Collection<?> elements) {
      return elements;
    } else if (whole instanceof Map<?, ?> map) {
      return map.values();
    }
    List<Object> parts = new ArrayList<>();
    if (FOLLOWED.matcher(whole.getClass().getName()).matches()) {
      for (Field field : whole.getClass().getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
          field.setAccessible(true);
          parts.add(field.get(whole));
        }
      }
    }
    return parts;
  }
}
