package org.blindrelay.reconcile;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.blindrelay.access.Credential;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Verifier;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Hello;
import org.blindrelay.wire.Place;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Revocations;

/**
 * How two holders of the revocation list find what the other lacks. Both keep it in the same order,
 * with new entries near the end, so a few running hashes show how long a start they share.
 */
public final class RevocationWire {
  private static final int MARK_BYTES = 16;
  private static final int MARK_SPACING = 4;

  /** Half of what a link's first frame may have. */
  private static final int MAX_GREETING_BYTES = 32 * 1024;

  private RevocationWire() {}

  public static Revocations.Builder marks(RevocationList list) {
    Revocations.Builder message = Revocations.newBuilder();
    int size = list.entries().size();
    for (int back = 0; back < size; back = Math.max(1, back * MARK_SPACING)) {
      message.addMarks(
          Place.newBuilder().setPosition(size - back).setHash(mark(list, size - back)));
    }
    return message;
  }

  /** The marks, and what lets the holder back in with a shipmate who knows of a revocation. */
  public static Revocations.Builder greeting(Credential holder, RevocationList list) {
    Revocations.Builder message = marks(list);
    int room = MAX_GREETING_BYTES;
    for (RevocationEntry entry : list.reinstatementsOf(holder)) {
      if (entry.encoded().length <= room) {
        room -= entry.encoded().length;
        message.addEntries(Wire.bytes(entry.encoded()));
      }
    }
    return message;
  }

  private static ByteString mark(RevocationList list, int count) {
    return Wire.bytes(list.hashOfFirst(count)).substring(0, MARK_BYTES);
  }

  public static boolean isSame(RevocationList list, Revocations other) {
    long size = other.getMarksCount() == 0 ? 0 : other.getMarks(0).getPosition();
    return size == list.entries().size() && sharedStart(list, other) == size;
  }

  private static int sharedStart(RevocationList list, Revocations other) {
    for (Place place : other.getMarksList()) {
      long count = place.getPosition();
      if (count > 0
          && count <= list.entries().size()
          && mark(list, (int) count).equals(place.getHash())) {
        return (int) count;
      }
    }
    return 0;
  }

  /** The entries that the sender of these marks may lack. */
  public static List<RevocationEntry> newsFor(Revocations other, RevocationList list) {
    return list.entries().subList(sharedStart(list, other), list.entries().size());
  }

  /** The same, as frames to send unasked. */
  public static List<Frame.Builder> pagesFor(Revocations other, RevocationList list) {
    List<Frame.Builder> pages = new ArrayList<>();
    for (List<RevocationEntry> left = newsFor(other, list); !left.isEmpty(); ) {
      Revocations.Builder page = Revocations.newBuilder();
      left = left.subList(addPage(left, page), left.size());
      pages.add(Frame.newBuilder().setRevocations(page));
    }
    return pages;
  }

  /** The reply to a request. Any entries that it brought must have been taken. */
  public static Frame.Builder reply(Revocations request, RevocationList list) {
    Revocations.Builder reply = marks(list);
    if (request.getEntriesCount() == 0) {
      int size = list.entries().size();
      int from = Math.min(size, Math.max(sharedStart(list, request), request.getResume()));
      int end = from + addPage(list.entries().subList(from, size), reply);
      reply.setResume(end < size ? end : 0);
    }
    return Frame.newBuilder().setRevocations(reply);
  }

  /** Adds as many of the entries as make a page, and returns their number. */
  public static int addPage(List<RevocationEntry> entries, Revocations.Builder message) {
    int bytes = 0;
    int count = 0;
    for (; count < entries.size() && bytes < RevocationEntry.MAX_BYTES; count++) {
      message.addEntries(Wire.bytes(entries.get(count).encoded()));
      bytes += entries.get(count).encoded().length;
    }
    return count;
  }

  /** A message's entries, unchecked. */
  public static List<RevocationEntry> entries(Revocations message, RevocationList list) {
    List<RevocationEntry> entries = new ArrayList<>();
    for (ByteString encoded : message.getEntriesList()) {
      entries.add(new RevocationEntry(list.organization(), encoded.toByteArray()));
    }
    return entries;
  }

  /** The entries that are wanted. Throws {@link FormatException} if one of those is forged. */
  public static List<RevocationEntry> verified(
      List<RevocationEntry> entries,
      Predicate<RevocationEntry> wanted,
      RevocationList list,
      Verifier verifier) {
    List<RevocationEntry> taken = new ArrayList<>(entries);
    taken.removeIf(wanted.negate());
    taken.forEach(entry -> entry.verify(list.organization(), verifier));
    return taken;
  }

  /**
   * What to add of a device's entries. All are judged by the list as it was before them, less what
   * the recovery key annuls among them.
   */
  public static List<RevocationEntry> fromDevice(
      Revocations message, RevocationList list, Verifier verifier) {
    List<RevocationEntry> entries = entries(message, list);
    entries.replaceAll(list.with(reinstatements(entries, list, verifier))::judged);
    return verified(entries, list::lacks, list, verifier);
  }

  /** The new ones among these that only the recovery key signs, so that anyone may bring them. */
  public static List<RevocationEntry> reinstatements(
      List<RevocationEntry> entries, RevocationList list, Verifier verifier) {
    return verified(
        entries, entry -> entry.takesRecoveryKey() && list.lacks(entry), list, verifier);
  }

  /** A message with all the notices of moving, and nothing else. */
  public static Frame.Builder relocations(RevocationList list) {
    Revocations.Builder message = Revocations.newBuilder();
    list.relocations().entries().forEach(entry -> message.addEntries(Wire.bytes(entry.encoded())));
    return Frame.newBuilder().setRevocations(message);
  }

  /** Adds those to a frame of any kind, if there are any. */
  public static Frame.Builder withRelocations(Frame.Builder frame, RevocationList list) {
    return list.relocations().entries().isEmpty()
        ? frame
        : frame.setKnownRevocations(relocations(list).getRevocations());
  }

  public static Credential credential(Hello hello) {
    return Credential.decode(hello.getDeviceCredential().toByteArray());
  }

  /** Tells a device that it is shut out, and by what. */
  public static Frame.Builder refusal(
      Credential credential, RevocationEntry by, RevocationList list) {
    boolean itself = list.isRevoked(credential.holder(list.organization().recovery().id()));
    String why =
        itself
            ? "the device was revoked"
            : "the administrator who enrolled the device was revoked; have another enrol it again";
    Refusal.Builder refusal =
        Refusal.newBuilder().setReason(Refusal.Reason.UNAUTHENTICATED).setDetail(why);
    return Frame.newBuilder().setRefusal(refusal.setRevocation(Wire.bytes(by.encoded())));
  }
}
