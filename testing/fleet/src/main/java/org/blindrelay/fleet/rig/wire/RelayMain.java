package org.blindrelay.fleet.rig.wire;

import com.google.gson.Gson;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.host.Tasks;

/**
 * Carries packets between the ship's TUN device, which is its standard input, and the shore's,
 * which is its standard output. It takes a {@link Shape}, and prints {@link Counts} on its standard
 * error. The kernel's own netem would do, but many kernels are built without it.
 */
public final class RelayMain {
  private static final long REPORT_NANOS = 10_000_000;
  private static final int MTU = 1500;

  private final Map<Integer, Long> bytesByPort = new ConcurrentHashMap<>();
  private final AtomicLong packets = new AtomicLong();
  private final AtomicLong lateNanos = new AtomicLong();

  @SuppressWarnings("ArrayRecordComponent") // Packets are never compared.
  private record Packet(byte[] bytes, long due) {}

  private interface Loop {
    void run() throws IOException, InterruptedException;
  }

  private RelayMain() {}

  public static void main(String[] args) {
    new RelayMain().run(new Gson().fromJson(args[0], Shape.class));
  }

  private void run(Shape shape) {
    Direction up = new Direction(shape, true);
    Direction down = new Direction(shape, false);
    Tasks tasks = Tasks.unbounded();
    for (Loop loop : new Loop[] {up::take, up::give, down::take, down::give}) {
      tasks.start(() -> rethrowing(loop));
    }
    tasks.start(() -> report(up, down));
    tasks.join();
  }

  private static void rethrowing(Loop loop) {
    try {
      loop.run();
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private void report(Direction up, Direction down) {
    while (true) {
      int busiest =
          bytesByPort.entrySet().stream()
              .max(Map.Entry.comparingByValue())
              .map(Map.Entry::getKey)
              .orElse(0);
      Counts counts =
          new Counts(
              System.nanoTime(),
              up.bytes.get(),
              down.bytes.get(),
              up.drops.get(),
              down.drops.get(),
              packets.get(),
              lateNanos.get(),
              busiest);
      System.err.println(counts.toLine());
      Clock.sleepUntil(Clock.now() + REPORT_NANOS);
    }
  }

  private final class Direction {
    final AtomicLong bytes = new AtomicLong();
    final AtomicLong drops = new AtomicLong();
    private final BlockingQueue<Packet> onTheWay = new LinkedBlockingQueue<>();
    private final Bottleneck bottleneck;
    private final boolean up;

    Direction(Shape shape, boolean up) {
      double megabits = up ? shape.link().upMbit() : shape.link().downMbit();
      this.bottleneck = new Bottleneck(shape, megabits, new SplittableRandom());
      this.up = up;
    }

    /** Each read of a TUN device gives one packet. */
    void take() throws IOException {
      FileInputStream from = new FileInputStream(up ? FileDescriptor.in : FileDescriptor.out);
      byte[] buffer = new byte[MTU];
      for (int length; (length = from.read(buffer)) > 0; ) {
        OptionalLong due = bottleneck.admit(length, Clock.now());
        if (due.isPresent()) {
          onTheWay.add(new Packet(Arrays.copyOf(buffer, length), due.getAsLong()));
        } else {
          drops.incrementAndGet();
        }
      }
    }

    void give() throws IOException, InterruptedException {
      FileOutputStream to = new FileOutputStream(up ? FileDescriptor.out : FileDescriptor.in);
      while (true) {
        Packet packet = onTheWay.take();
        Clock.sleepUntil(packet.due);
        lateNanos.addAndGet(Clock.now() - packet.due);
        to.write(packet.bytes);
        packets.incrementAndGet();
        bytes.addAndGet(packet.bytes.length);
        bytesByPort.merge(
            portAshore(ByteBuffer.wrap(packet.bytes)), (long) packet.bytes.length, Long::sum);
      }
    }

    /** Behind the IPv4 header come the source's port and the destination's. */
    private int portAshore(ByteBuffer packet) {
      return packet.getChar(4 * (packet.get(0) & 0xf) + (up ? 2 : 0));
    }
  }
}
