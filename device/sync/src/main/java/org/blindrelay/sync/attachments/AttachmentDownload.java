package org.blindrelay.sync.attachments;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.reconcile.Source;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.attachments.AttachmentIndex.Row;
import org.blindrelay.sync.download.DownloadRoom;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Get;
import org.blindrelay.wire.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the parts of attachments whose headers are stored, in the order given, within one window
 * of bytes. Each part is checked against its id and stored as it comes, so a fetch that breaks off
 * resumes. What one source cannot supply is asked of the next.
 */
public final class AttachmentDownload {
  private static final int WINDOW_BYTES = 3 << 20;
  private static final int GET_BYTES = 512 << 10;

  /** So many fit in one reply, whatever sizes their headers claim. */
  private static final int MAX_PARTS_PER_GET = 64;

  public static final int ASK_AGAIN_MILLIS = 100;

  /** Longer than a node waits for both its buckets. */
  public static final int MAX_TRIES = 600;

  /** Hears how it goes. */
  public interface Events {
    /** Runs a task later, or returns false if its sources have no reason to keep it waiting. */
    default boolean after(long millis, Runnable task) {
      return false;
    }

    /** About how much to ask for in one request. No more than this default. */
    default int getBytes() {
      return GET_BYTES;
    }

    default void storedPart() {}

    void arrived(AttachmentHeader header);

    void failed(Job job);

    void done();
  }

  /** One attachment. */
  public static final class Job {
    public final Row row;

    /** How many sources have answered, and had no sound copy of some part. */
    int denials;

    /** Whether a source has a copy, but an unreadable one. */
    public boolean isDamaged;

    private final AttachmentHeader header;
    private final Deque<Source> sources;
    private final Set<Hash> asked = new HashSet<>();
    private int partsLeft;
    private boolean isDenied;
    private boolean isCutOff;

    private Job(Row row, AttachmentHeader header, List<Source> sources) {
      this.row = row;
      this.header = header;
      this.sources = new ArrayDeque<>(sources);
    }
  }

  private record Want(Job job, Source source, Hash part, boolean recheck, int tries) {
    Want(Job job, Source source, Hash part, boolean recheck) {
      this(job, source, part, recheck, 0);
    }

    int bytes() {
      return Math.min(job.row.bytes(), Part.MAX_BYTES);
    }

    boolean sharesGetWith(Want other) {
      return source.equals(other.source)
          && recheck == other.recheck
          && job.row.space().equals(other.job.row.space());
    }
  }

  private final SyncHost host;
  private final AttachmentCache cache;
  private final DownloadRoom room;
  private final Covered covered;
  private final Events events;
  private final Deque<Row> waiting = new ArrayDeque<>();
  private final Deque<Want> unasked = new ArrayDeque<>();
  private final Set<Want> open = new LinkedHashSet<>();
  private final Set<Source> lost = new HashSet<>();
  private Function<Hash, List<Source>> sources = space -> List.of();
  private long openBytes;
  private long bytesSinceTrim;
  private boolean finished;

  public AttachmentDownload(SyncHost host, Covered covered, Events events) {
    this.covered = covered;
    this.host = host;
    this.cache = host.outbox().cache();
    this.room = new DownloadRoom(host);
    this.events = events;
  }

  /** Whether so much fits in its window. */
  public static boolean asksAtOnce(long bytes) {
    return bytes + GET_BYTES <= WINDOW_BYTES;
  }

  /** {@link Events#done} follows, perhaps at once. */
  public void start(List<Row> rows, Function<Hash, List<Source>> sourcesBySpace) {
    sources = sourcesBySpace;
    waiting.addAll(rows);
    pump();
  }

  /** A damaged header is left to the repairs. */
  private void begin(Row row) {
    if (host.outbox().attachments().header(row) instanceof AttachmentHeader header) {
      askNextSource(new Job(row, header, sources.apply(row.space())));
    }
  }

  /** Requests to a source may have been lost, so it is asked no more. */
  void lose(Source source) {
    lost.add(source);
    for (Want want : List.copyOf(open)) {
      if (want.source.equals(source) && close(want)) {
        settled(want.job);
      }
    }
    pump();
  }

  private void pump() {
    while (openBytes + GET_BYTES <= WINDOW_BYTES && !(waiting.isEmpty() && unasked.isEmpty())) {
      while (unasked.size() < MAX_PARTS_PER_GET && !waiting.isEmpty()) {
        begin(waiting.remove());
      }
      List<Want> batch = new ArrayList<>();
      for (int bytes = 0; bytes < events.getBytes() && batch.size() < MAX_PARTS_PER_GET; ) {
        Want want = unasked.peek();
        if (want == null || !(batch.isEmpty() || want.sharesGetWith(batch.get(0)))) {
          break;
        } else if (lost.contains(unasked.remove().source) || want.job.isCutOff) {
          settled(want.job);
        } else {
          batch.add(want);
          bytes += want.bytes();
        }
      }
      if (!batch.isEmpty()) {
        get(batch);
      }
    }
    if (open.isEmpty() && !finished) {
      finished = true;
      events.done();
    }
  }

  private void askNextSource(Job job) {
    job.asked.clear();
    if (isErased(job)) {
      host.verifiedStore().eraser().cameAgain(job.header);
    } else if (cache.settle(job.row, false, events::arrived)) {
      if ((bytesSinceTrim += job.row.bytes()) > cache.slackBytes()) {
        bytesSinceTrim = 0;
        cache.trim(covered);
      }
    } else if (job.sources.isEmpty() || !want(job, job.header.parts())) {
      events.failed(job);
    }
  }

  /** Another sync may have brought an erasure since the job began. */
  private boolean isErased(Job job) {
    return host.verifiedStore().access(job.row.space()).erasures().lists(job.row.id());
  }

  /** Queues what is missing under some parts, and returns whether the job has any to wait for. */
  private boolean want(Job job, List<Hash> parts) {
    for (Hash part : host.verifiedStore().missingParts(job.row.space(), parts)) {
      if (job.asked.add(part)) {
        job.partsLeft++;
        unasked.add(new Want(job, job.sources.element(), part, false));
      }
    }
    return job.partsLeft > 0;
  }

  private void get(List<Want> batch) {
    List<Hash> ids = new ArrayList<>();
    for (Want want : batch) {
      ids.add(want.part);
      open.add(want);
      openBytes += want.bytes();
    }
    Want first = batch.get(0);
    Get.Builder get = Get.newBuilder().setSpace(Wire.bytes(first.job.row.space()));
    get.setParts(Wire.bytes(ids)).setRecheck(first.recheck);
    first.source.ask(Frame.newBuilder().setGet(get), reply -> replied(batch, reply));
  }

  private void replied(List<Want> batch, Frame reply) {
    check(reply.hasObjects() || reply.hasRefusal(), "the reply is not the objects asked for");
    for (Want want : reply.hasRefusal() ? batch : List.<Want>of()) {
      if (close(want)) {
        want.job.isCutOff = true;
        settled(want.job);
      }
    }
    List<Want> pending = new ArrayList<>();
    for (Objects.Body body : reply.getObjects().getBodiesList()) {
      check(body.getIndex() >= 0 && body.getIndex() < batch.size(), "an object was not asked for");
      Want want = batch.get(body.getIndex());
      if (body.getPending()
          && want.tries < MAX_TRIES
          && (!pending.isEmpty() || events.after(ASK_AGAIN_MILLIS, () -> askAgain(pending)))) {
        pending.add(want);
      } else if (close(want)) {
        take(want, body);
      }
    }
    pump();
  }

  /** Parts that a node is fetching from its cold tier keep their room in the window meanwhile. */
  private void askAgain(List<Want> pending) {
    List<Want> batch = new ArrayList<>();
    for (Want want : pending) {
      if (close(want)) {
        batch.add(new Want(want.job, want.source, want.part, want.recheck, want.tries + 1));
      }
    }
    if (!batch.isEmpty()) {
      get(batch);
    }
  }

  private boolean close(Want want) {
    boolean wasOpen = open.remove(want);
    openBytes -= wasOpen ? want.bytes() : 0;
    return wasOpen;
  }

  private void take(Want want, Objects.Body body) {
    Job job = want.job;
    Part part = decodeOrNull(body.getEncoded().toByteArray());
    if (isErased(job)) {
      job.isCutOff = true;
    } else if (part != null && part.id().equals(want.part)) {
      SpaceStore stored = host.verifiedStore().store().space(job.row.space());
      if (!stored.holdsPart(want.part)) {
        room.take(part.encoded().length);
        stored.addPart(part);
        events.storedPart();
      }
      want(job, part.children());
    } else if (!body.getEncoded().isEmpty() && !want.recheck) {
      unasked.add(new Want(job, want.source, want.part, true));
      return;
    } else {
      job.isDenied = true;
      job.isDamaged |= body.getDamaged() || want.recheck;
    }
    settled(job);
  }

  private static @Nullable Part decodeOrNull(byte[] encoded) {
    try {
      return Part.decode(encoded);
    } catch (FormatException e) {
      return null;
    }
  }

  private void settled(Job job) {
    if (--job.partsLeft == 0) {
      job.denials += job.isDenied ? 1 : 0;
      job.isDenied = false;
      job.isCutOff = false;
      job.sources.remove();
      askNextSource(job);
    }
  }
}
