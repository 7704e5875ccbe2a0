package org.blindrelay.simulation.machine;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.format.Decoder;
import org.blindrelay.host.Bucket;

/** A simulated bucket. A request takes effect at some moment before its reply. */
public final class ObjectStore implements Bucket {
  private static final long TIMEOUT = 30 * SECOND;

  /** What may be wrong with it for a while. */
  public enum Fault {
    DOWN,
    HANGS,
    SLOW,
    FULL,
    RETURNS_WRONG_BYTES,
    /** It says that it has stored an object, and has not. */
    DROPS_WRITES
  }

  /** {@code parts} is empty unless it is a pack, and as it was written. */
  private record Stored(ByteString bytes, Set<ByteString> parts) {}

  /** The requests that its policy forbids, given as "PUT key" or "DELETE key". */
  public Predicate<String> refuses = request -> false;

  private final Scheduler scheduler;
  private final String name;
  private final long latency;
  private final Map<String, Stored> objects = new TreeMap<>();
  private final Map<Fault, Long> faultyUntil = new EnumMap<>(Fault.class);
  private long bytesRead;
  private long bytesWritten;
  private long longestDelay;

  public ObjectStore(Scheduler scheduler, String name, long latency) {
    this.scheduler = scheduler;
    this.name = name;
    this.latency = latency;
  }

  public void fail(Fault fault, long until) {
    faultyUntil.put(fault, until);
  }

  private long timeLeft(Fault fault) {
    return Math.max(0, faultyUntil.getOrDefault(fault, 0L) - scheduler.now());
  }

  /** The names of its sound packs. */
  public List<String> packs() {
    return objects.keySet().stream().filter(key -> !partsOf(key).isEmpty()).toList();
  }

  public List<String> copiesOfHeaders() {
    return objects.keySet().stream().filter(key -> key.startsWith("headers/")).toList();
  }

  public Set<ByteString> partsOf(String key) {
    Stored stored = objects.get(key);
    return stored == null ? Set.of() : stored.parts;
  }

  public boolean holdsIntact(ByteString part) {
    return objects.values().stream().anyMatch(stored -> stored.parts.contains(part));
  }

  public void lose(String key) {
    objects.remove(key);
  }

  public void rot(String key) {
    objects.computeIfPresent(
        key,
        (unused, old) -> new Stored(ByteString.copyFrom(spoil(old.bytes.toByteArray())), Set.of()));
  }

  private byte[] spoil(byte[] bytes) {
    if (bytes.length == 0 || scheduler.chance(0.3)) {
      return Arrays.copyOf(bytes, scheduler.chance(0.5) ? bytes.length / 2 : bytes.length + 1);
    }
    bytes[scheduler.random.nextInt(bytes.length)] ^= 1;
    return bytes;
  }

  public long bytesWritten() {
    return bytesWritten;
  }

  /** Among the requests that it has carried out. */
  public long longestDelay() {
    return longestDelay;
  }

  public long bytesRead() {
    return bytesRead;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public CompletableFuture<Optional<byte[]>> get(String key, int maxBytes) {
    return request(
        false,
        () ->
            Optional.ofNullable(objects.get(key))
                .map(
                    stored -> {
                      bytesRead += stored.bytes.size();
                      byte[] bytes = stored.bytes.toByteArray();
                      return timeLeft(Fault.RETURNS_WRONG_BYTES) > 0 ? spoil(bytes) : bytes;
                    }));
  }

  @Override
  public CompletableFuture<List<String>> list(String prefix) {
    return request(
        false, () -> objects.keySet().stream().filter(key -> key.startsWith(prefix)).toList());
  }

  @Override
  public CompletableFuture<?> put(String key, byte[] bytes) {
    Set<ByteString> parts = new HashSet<>();
    for (Decoder in = new Decoder(bytes); key.startsWith("packs/") && in.remaining() > 0; ) {
      parts.add(ByteString.copyFrom(in.bytes()));
    }
    bytesWritten += bytes.length;
    Stored stored = new Stored(ByteString.copyFrom(bytes), parts);
    scheduler.log(() -> name + " is sent " + key + ", with " + parts.size() + " parts");
    return request(
        timeLeft(Fault.FULL) > 0 || refuses.test("PUT " + key),
        () -> timeLeft(Fault.DROPS_WRITES) > 0 || objects.put(key, stored) == null);
  }

  @Override
  public CompletableFuture<?> delete(String key) {
    scheduler.log(() -> name + " is told to delete " + key);
    return request(refuses.test("DELETE " + key), () -> objects.remove(key) == null);
  }

  private <T> CompletableFuture<T> request(boolean isRefused, Supplier<T> effect) {
    CompletableFuture<T> reply = new CompletableFuture<>();
    long delay = latency / 2 + Math.min(timeLeft(Fault.SLOW), scheduler.span(MILLI, 8 * SECOND));
    if (isRefused || timeLeft(Fault.DOWN) > 0 || timeLeft(Fault.HANGS) > 0) {
      scheduler.after(
          latency + Math.min(TIMEOUT, timeLeft(Fault.HANGS)),
          () -> reply.completeExceptionally(new IOException("a simulated fault")));
    } else {
      scheduler.after(
          delay,
          () -> {
            longestDelay = Math.max(longestDelay, delay);
            T result = effect.get();
            scheduler.after(latency / 2, () -> reply.complete(result));
          });
    }
    return reply;
  }

  @Override
  public String toString() {
    return name;
  }
}
