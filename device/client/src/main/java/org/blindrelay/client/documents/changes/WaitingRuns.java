package org.blindrelay.client.documents.changes;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.storage.ScratchFile;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;

/**
 * The runs of a {@link CausalOrder} that wait for their dependencies, in a temporary file. That
 * holds only ids, which the host knows too.
 *
 * <p>It has a record for each run, and one for each of its dependencies. Those are chained by
 * bucket, and only the start of each chain is in the heap.
 */
final class WaitingRuns implements AutoCloseable {
  private static final int BUCKETS = 1 << 17;

  /** How many dependencies it lacks, then a {@link Start}. */
  private static final int RUN_BYTES = 2 * Integer.BYTES + 1 + 2 * Hash.BYTES;

  /** The places of the next link and of the run, then the dependency. */
  private static final int LINK_BYTES = 2 * Long.BYTES + Hash.BYTES;

  /** A run's first change, which has that index in its bundle's slice. */
  record Start(Hash bundle, boolean held, int index, Hash id) {}

  /** The place 0 ends a chain. A run comes first in the file, so no link is there. */
  private final long[] chains = new long[BUCKETS];

  private final RandomAccessFile file;
  private long end;

  WaitingRuns() {
    try {
      file = ScratchFile.open();
    } catch (IOException e) {
      throw failed(e);
    }
  }

  void add(Start start, List<Hash> dependencies) {
    ByteBuffer out = ByteBuffer.allocate(RUN_BYTES + LINK_BYTES * dependencies.size());
    out.putInt(dependencies.size()).put(start.bundle.toBytes()).put((byte) (start.held ? 1 : 0));
    out.putInt(start.index).put(start.id.toBytes());
    for (Hash dependency : dependencies) {
      long place = end + out.position();
      out.putLong(chains[bucket(dependency)]).putLong(end).put(dependency.toBytes());
      chains[bucket(dependency)] = place;
    }
    write(end, out);
    end += out.capacity();
  }

  /** The runs that lacked only this change. Tell it of each change once. */
  List<Start> release(Hash change) {
    List<Start> released = new ArrayList<>();
    for (long place = chains[bucket(change)]; place != 0; ) {
      ByteBuffer link = read(place, LINK_BYTES);
      place = link.getLong();
      long runPlace = link.getLong();
      if (hash(link).equals(change)) {
        ByteBuffer run = read(runPlace, RUN_BYTES);
        int lacking = run.getInt() - 1;
        if (lacking == 0) {
          released.add(new Start(hash(run), run.get() == 1, run.getInt(), hash(run)));
          History.checkSize((long) CausalOrder.RUN_BYTES * released.size());
        } else {
          write(runPlace, ByteBuffer.allocate(Integer.BYTES).putInt(lacking));
        }
      }
    }
    return released;
  }

  private static int bucket(Hash id) {
    return id.hashCode() & (BUCKETS - 1);
  }

  private static Hash hash(ByteBuffer in) {
    byte[] bytes = new byte[Hash.BYTES];
    in.get(bytes);
    return Hash.fromBytes(bytes);
  }

  private ByteBuffer read(long place, int length) {
    byte[] bytes = new byte[length];
    try {
      file.seek(place);
      file.readFully(bytes);
    } catch (IOException e) {
      throw failed(e);
    }
    return ByteBuffer.wrap(bytes);
  }

  private void write(long place, ByteBuffer bytes) {
    try {
      file.seek(place);
      file.write(bytes.array(), bytes.arrayOffset(), bytes.capacity());
    } catch (IOException e) {
      throw failed(e);
    }
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw failed(e);
    }
  }

  private static BlindrelayException failed(IOException e) {
    return new BlindrelayException(
        "so long a history needs a temporary file (" + e + "); make room in that folder", e);
  }
}
