package org.blindrelay.sync.upload;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.reconcile.Fragments;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.wire.Fragment;
import org.blindrelay.wire.Put;
import org.jspecify.annotations.Nullable;

/**
 * The order in which one space's bodies go up: each after its needs, and attachments last. What a
 * shipmate is sending is left out, and whatever needs it is held back until it has arrived.
 */
public final class PutPlan {
  /** A link that drops loses the frame that it was sending. */
  static final int SMALL_FRAME_BYTES = 64 * 1024;

  /** Each frame costs every replica a receipt and an fsync. With one more item, it still fits. */
  static final int LARGE_FRAME_BYTES = 512 * 1024;

  private record Step(Hash id, boolean isPart, boolean isRecord) {}

  /** An item, with those of its parts that are neither on the cluster nor in line. */
  private record Job(Step step, List<Hash> needs, List<Hash> parts) {}

  private final VerifiedStore verifiedStore;
  private final PublicKey self;
  private final Hash space;
  private final int frameBytes;
  private int nextFrameBytes;
  private final Deque<Step> plain = new ArrayDeque<>();
  private final Deque<Step> withAttachments = new ArrayDeque<>();
  private final Set<Hash> behindAttachments = new HashSet<>();
  private final Set<Hash> awaited = new HashSet<>();
  private final Set<Hash> arrived = new HashSet<>();
  private final Map<Hash, ByteString> carried = new HashMap<>();
  private final List<Job> added = new ArrayList<>();
  private List<Job> heldBack = new ArrayList<>();

  private boolean skipped;
  private boolean fragmenting;
  private @Nullable Hash begun;

  /** Where each body's next fragment starts. */
  private final Map<Hash, Integer> offsets = new HashMap<>();

  /**
   * Whether a record waits for its sheets. No bundle overtakes it, as it may bring that one's key.
   */
  private boolean recordIsBehind;

  public PutPlan(SyncHost host, Hash space, int frameBytes) {
    this.frameBytes = frameBytes;
    this.nextFrameBytes = frameBytes;
    this.verifiedStore = host.verifiedStore();
    this.self = host.signer().publicKey();
    this.space = space;
  }

  /** The first frame takes one item, which mostly fits TCP's first window. */
  void beginSmall() {
    nextFrameBytes = 1;
  }

  /** Adds an item, after any that it needs, with those of its parts that must be sent. */
  public void add(Item item, List<Hash> parts) {
    if (item instanceof AttachmentHeader header && !header.author().equals(self)) {
      carry(header, parts);
    }
    Step step = new Step(item.id(), false, item instanceof Statement);
    added.add(new Job(step, item.needs(), List.copyOf(parts)));
    heldBack.add(new Job(step, item.needs(), parts));
  }

  /** The frames that bring these parts are to show whose they are. */
  private void carry(AttachmentHeader header, List<Hash> parts) {
    ByteString encoded = Wire.bytes(header.encoded());
    parts.forEach(part -> carried.put(part, encoded));
  }

  /** Whether frames are to be small, and larger bodies cut into fragments. */
  void setFragmenting(boolean now) {
    fragmenting = now;
  }

  /**
   * Fills a frame with all of an item but its last byte, which {@link #next} sends in the item's
   * turn. Replicas keep the start in memory, whether or not they have what it needs.
   */
  void begin(Put.Builder put, Item item) {
    byte[] body = item.encoded();
    ByteString start = ByteString.copyFrom(body, 0, body.length - 1);
    put.setFragment(Fragments.cut(item.id(), body, 0).setData(start));
    offsets.put(item.id(), start.size());
    begun = item.id();
  }

  /** Takes one replica's reply to an offer. A body goes on from the least that any has of it. */
  void resume(List<Hash> missing, List<Fragment> begun) {
    Map<Hash, Integer> held = new HashMap<>();
    begun.forEach(start -> held.put(Wire.hash(start.getId()), start.getOffset()));
    missing.forEach(id -> offsets.merge(id, held.getOrDefault(id, 0), Math::min));
  }

  /** A shipmate is sending these. */
  void await(List<Hash> ids) {
    awaited.addAll(ids);
  }

  /** Takes all that is in line out of it again, as if a shipmate were sending it. */
  void awaitAllUnsent() {
    Stream.concat(plain.stream(), withAttachments.stream()).forEach(step -> awaited.add(step.id));
    heldBack.forEach(job -> awaited.add(job.step.id));
    plain.clear();
    withAttachments.clear();
    behindAttachments.clear();
    recordIsBehind = false;
    heldBack = new ArrayList<>();
    for (Job job : added) {
      if (awaited.contains(job.step.id)) {
        List<Hash> parts = new ArrayList<>(job.parts);
        parts.retainAll(awaited);
        heldBack.add(new Job(job.step, job.needs, parts));
      }
    }
  }

  /** Those that have not arrived are this device's to send. Returns whether any was awaited. */
  boolean stopAwaiting(List<Hash> ids, boolean haveArrived) {
    int before = awaited.size();
    for (Hash id : ids) {
      if (awaited.remove(id) && haveArrived) {
        arrived.add(id);
      }
    }
    return awaited.size() < before;
  }

  List<Hash> awaited() {
    return new ArrayList<>(awaited);
  }

  boolean awaitsShipmates() {
    return !awaited.isEmpty();
  }

  /** Puts in line all that can go now, and returns the items that shipmates have sent instead. */
  public List<Hash> release() {
    List<Hash> sentByOthers = new ArrayList<>();
    List<Job> left = new ArrayList<>();
    Set<Hash> blocked = new HashSet<>();
    for (Job job : heldBack) {
      Hash id = job.step.id;
      for (Hash part : job.parts) {
        if (!awaited.contains(part) && !arrived.contains(part)) {
          withAttachments.add(new Step(part, true, false));
          behindAttachments.add(id);
        }
      }
      job.parts.removeIf(part -> !awaited.contains(part));
      if (arrived.contains(id)) {
        sentByOthers.add(id);
      } else if (awaited.contains(id)
          || !job.parts.isEmpty()
          || !Collections.disjoint(blocked, job.needs)) {
        blocked.add(id);
        left.add(job);
      } else if (behindAttachments.contains(id)
          || (recordIsBehind && !job.step.isRecord)
          || !Collections.disjoint(behindAttachments, job.needs)) {
        recordIsBehind |= job.step.isRecord;
        behindAttachments.add(id);
        withAttachments.add(job.step);
      } else {
        plain.add(job.step);
      }
    }
    heldBack = left;
    return sentByOthers;
  }

  /** Whether {@link #next} has left out something that it could not read. */
  public boolean hasSkipped() {
    return skipped;
  }

  /** Whether {@link #next} has anything to send now. */
  boolean hasNext() {
    return !plain.isEmpty() || !withAttachments.isEmpty();
  }

  public boolean isEmpty() {
    return !hasNext() && heldBack.isEmpty();
  }

  /**
   * Fills the next frame, and returns whether there was anything to put in it. Its items' ids are
   * added to {@code items}.
   */
  public boolean next(Put.Builder put, List<Hash> items, boolean attachmentsToo) {
    SpaceStore stored = verifiedStore.store().space(space);
    boolean any = false;
    boolean hasRecord = false;
    int limit = fragmenting ? Fragments.BYTES : nextFrameBytes;
    for (int bytes = 0; bytes < limit; any = true) {
      Deque<Step> steps = plain.isEmpty() && attachmentsToo ? withAttachments : plain;
      // A frame's parts are taken first, and these may need a grant among its items.
      if (steps.isEmpty() || (steps.element().isPart && hasRecord)) {
        break;
      }
      Step step = steps.remove();
      nextFrameBytes = frameBytes;
      hasRecord |= step.isRecord;
      byte[] body = step.isPart ? stored.part(step.id) : stored.body(step.id);
      skipped |= body == null;
      ByteString header = carried.get(step.id);
      if (header != null && !put.getPartsOfList().contains(header)) {
        put.addPartsOf(header);
        bytes += header.size();
      }
      if (body != null && (fragmenting || step.id.equals(begun)) && body.length > Fragments.BYTES) {
        if (any || !putFragment(put, step, body)) {
          steps.addFirst(step);
        } else if (!step.isPart) {
          items.add(step.id);
        }
        return true;
      } else if (body != null) {
        bytes += body.length;
        if (step.isPart) {
          put.addParts(Wire.bytes(body));
        } else {
          put.addItems(Wire.bytes(body));
          items.add(step.id);
        }
      }
    }
    return any;
  }

  /** Returns whether that was the body's last. */
  private boolean putFragment(Put.Builder put, Step step, byte[] body) {
    int offset = offsets.getOrDefault(step.id, 0);
    put.setFragment(Fragments.cut(step.id, body, offset).setPart(step.isPart));
    int end = Fragments.end(put.getFragment());
    offsets.put(step.id, end);
    return end == body.length;
  }
}
