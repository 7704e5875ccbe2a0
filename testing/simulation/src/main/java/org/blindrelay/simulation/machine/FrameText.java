package org.blindrelay.simulation.machine;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.CrewNote;
import org.blindrelay.wire.CrewNote.Tidings;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Incarnation;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Put;

/** One line about a frame, for traces. */
final class FrameText {
  private FrameText() {}

  static String of(Frame frame) {
    String route =
        frame.hasReplica()
            ? "partition "
                + frame.getReplica().getPartition()
                + " epoch "
                + frame.getReplica().getEpoch()
                + frame.getReplica().getIncarnationsList().stream()
                    .map(Incarnation::getNumber)
                    .toList()
            : "node " + frame.getNode();
    return frame.getBodyCase() + " #" + frame.getRequest() + " " + route + " " + body(frame);
  }

  private static String body(Frame frame) {
    return switch (frame.getBodyCase()) {
      case READ -> "lease " + frame.getRead().getLeaseMs();
      case ANSWER ->
          frame.getAnswer().getListingsList().stream().map(FrameText::listing).toList().toString();
      case LISTING -> listing(frame.getListing());
      case LIST -> ids(frame.getList().getSpace());
      case PUT -> put(frame.getPut());
      case STORED ->
          "lacks "
              + ids(frame.getStored().getMissingItems())
              + ids(frame.getStored().getMissingParts());
      case RECEIPT -> frame.getReceipt().getIncarnationsList() + ids(frame.getReceipt().getIds());
      case GET -> ids(frame.getGet().getItems()) + ids(frame.getGet().getParts());
      case OBJECTS ->
          frame.getObjects().getBodiesList().stream().map(b -> b.getEncoded().size()).toList()
              + " bytes";
      case PULSE -> "unreachable " + frame.getPulse().getUnreachableList();
      case REFUSAL -> frame.getRefusal().getDetail();
      case CREW -> crew(frame.getCrew());
      case MAP_UPDATE -> "version " + frame.getMapVersion();
      default -> "";
    };
  }

  private static String listing(Listing listing) {
    return "ask "
        + listing.getIndex()
        + " "
        + listing.getStatus().name()
        + listing.getIncarnationsList()
        + ids(listing.getIds());
  }

  private static String crew(CrewNote note) {
    Tidings tidings = note.getTidings();
    return switch (note.getBodyCase()) {
      case STANDING ->
          "ticket " + note.getStanding().getTicket() + ids(note.getStanding().getSpaces());
      case BOARDING ->
          "boards " + ids(note.getBoarding().getSpace()) + note.getBoarding().getTicket();
      case TIDINGS ->
          "%s %s to %d, %d receipts, %d logs"
              .formatted(
                  ids(tidings.getSpace()),
                  tidings.getStage().name(),
                  tidings.getEnd(),
                  tidings.getReceiptsCount(),
                  tidings.getLogsCount());
      default -> note.getBodyCase().name();
    };
  }

  private static String put(Put put) {
    String sent = put.getItemsCount() + " items, " + put.getPartsCount() + " parts";
    return ids(put.getSpace()) + " offers " + ids(put.getOfferedItems()) + ", " + sent;
  }

  private static String ids(ByteString ids) {
    List<String> brief = new ArrayList<>();
    Wire.hashes(ids.substring(0, ids.size() - ids.size() % Hash.BYTES))
        .forEach(id -> brief.add(id.brief()));
    return brief.toString();
  }
}
