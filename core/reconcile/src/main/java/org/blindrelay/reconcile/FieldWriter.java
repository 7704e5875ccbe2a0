package org.blindrelay.reconcile;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.util.List;
import org.blindrelay.format.Encoder;
import org.blindrelay.wire.Answer;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Place;
import org.blindrelay.wire.Receipt;
import org.blindrelay.wire.Stored;

/** Writes a replica's usual replies in one pass, without protobuf's table-driven encoder. */
final class FieldWriter {
  final Encoder out = new Encoder(512);

  ByteString finish() {
    return Wire.bytes(out.toBytes());
  }

  FieldWriter answer(Answer answer) {
    for (int i = 0; i < answer.getListingsCount(); i++) {
      message(Answer.LISTINGS_FIELD_NUMBER, new FieldWriter().listing(answer.getListings(i)));
    }
    return bytes(Answer.SIGNATURE_FIELD_NUMBER, answer.getSignature());
  }

  FieldWriter listing(Listing listing) {
    number(Listing.STATUS_FIELD_NUMBER, listing.getStatusValue());
    bytes(Listing.IDS_FIELD_NUMBER, listing.getIds());
    numbers(Listing.WEIGHTS_FIELD_NUMBER, listing.getWeightsList());
    number(Listing.MORE_FIELD_NUMBER, listing.getMore() ? 1 : 0);
    if (listing.hasEnd()) {
      message(
          Listing.END_FIELD_NUMBER,
          new FieldWriter()
              .number(Place.POSITION_FIELD_NUMBER, listing.getEnd().getPosition())
              .bytes(Place.HASH_FIELD_NUMBER, listing.getEnd().getHash()));
    }
    bytes(Listing.ROOT_FIELD_NUMBER, listing.getRoot());
    number(Listing.INDEX_FIELD_NUMBER, listing.getIndex());
    numbers(Listing.INCARNATIONS_FIELD_NUMBER, listing.getIncarnationsList());
    numbers(Listing.STREAMED_FIELD_NUMBER, listing.getStreamedList());
    number(Listing.STREAMED_BYTES_FIELD_NUMBER, listing.getStreamedBytes());
    bytes(Listing.CONTEXT_FIELD_NUMBER, listing.getContext());
    numbers(Listing.LACKING_FIELD_NUMBER, listing.getLackingList());
    numbers(Listing.CHANGED_FIELD_NUMBER, listing.getChangedList());
    number(Listing.PROVED_FIELD_NUMBER, listing.getProved());
    bytes(Listing.DAMAGED_FIELD_NUMBER, listing.getDamaged());
    return number(Listing.MORE_DAMAGED_FIELD_NUMBER, listing.getMoreDamaged() ? 1 : 0);
  }

  FieldWriter receipt(Receipt receipt) {
    bytes(Receipt.SPACE_FIELD_NUMBER, receipt.getSpace());
    number(Receipt.EPOCH_FIELD_NUMBER, receipt.getEpoch());
    numbers(Receipt.INCARNATIONS_FIELD_NUMBER, receipt.getIncarnationsList());
    bytes(Receipt.IDS_FIELD_NUMBER, receipt.getIds());
    bytes(Receipt.SIGNATURE_FIELD_NUMBER, receipt.getSignature());
    numbers(Receipt.PLACEMENT_FIELD_NUMBER, receipt.getPlacementList());
    if (receipt.hasStored()) {
      message(Receipt.STORED_FIELD_NUMBER, new FieldWriter().stored(receipt.getStored()));
    }
    bytes(Receipt.CONTEXT_FIELD_NUMBER, receipt.getContext());
    if (receipt.hasInclusion()) {
      delimited(Receipt.INCLUSION_FIELD_NUMBER).bytes(receipt.getInclusion().toByteArray());
    }
    return this;
  }

  FieldWriter stored(Stored stored) {
    bytes(Stored.MISSING_ITEMS_FIELD_NUMBER, stored.getMissingItems());
    bytes(Stored.MISSING_PARTS_FIELD_NUMBER, stored.getMissingParts());
    numbers(Stored.INCARNATIONS_FIELD_NUMBER, stored.getIncarnationsList());
    number(Stored.WITHHELD_FIELD_NUMBER, stored.getWithheld() ? 1 : 0);
    numbers(Stored.ADDED_FIELD_NUMBER, stored.getAddedList());
    bytes(Stored.EPOCHS_WITHOUT_SHEETS_FIELD_NUMBER, stored.getEpochsWithoutSheets());
    bytes(Stored.UNREADABLE_ITEMS_FIELD_NUMBER, stored.getUnreadableItems());
    bytes(Stored.ABSENT_PARTS_FIELD_NUMBER, stored.getAbsentParts());
    for (int i = 0; i < stored.getBegunCount(); i++) {
      delimited(Stored.BEGUN_FIELD_NUMBER).bytes(stored.getBegun(i).toByteArray());
    }
    numbers(Stored.RESERVED_BY_OTHERS_FIELD_NUMBER, stored.getReservedByOthersList());
    numbers(Stored.ARRIVED_FIELD_NUMBER, stored.getArrivedList());
    return numbers(Stored.HANDED_OVER_FIELD_NUMBER, stored.getHandedOverList());
  }

  FieldWriter number(int field, int value) {
    return number(field, Integer.toUnsignedLong(value));
  }

  private static long unsigned(Number value) {
    return value instanceof Integer small ? Integer.toUnsignedLong(small) : value.longValue();
  }

  FieldWriter number(int field, long value) {
    if (value != 0) {
      out.varint(field << 3).varint(value);
    }
    return this;
  }

  private FieldWriter numbers(int field, List<? extends Number> values) {
    int count = values.size();
    if (count > 0) {
      int size = 0;
      for (int i = 0; i < count; i++) {
        size += CodedOutputStream.computeUInt64SizeNoTag(unsigned(values.get(i)));
      }
      delimited(field).varint(size);
      for (int i = 0; i < count; i++) {
        out.varint(unsigned(values.get(i)));
      }
    }
    return this;
  }

  FieldWriter bytes(int field, ByteString value) {
    if (!value.isEmpty()) {
      delimited(field).bytes(value.toByteArray());
    }
    return this;
  }

  private void message(int field, FieldWriter value) {
    delimited(field).bytes(value.out.toBytes());
  }

  Encoder delimited(int field) {
    return out.varint(field << 3 | WIRETYPE_LENGTH_DELIMITED);
  }
}
