package org.blindrelay.reconcile;

import static com.google.protobuf.CodedOutputStream.computeBoolSize;
import static com.google.protobuf.CodedOutputStream.computeBytesSize;
import static com.google.protobuf.CodedOutputStream.computeEnumSize;
import static com.google.protobuf.CodedOutputStream.computeFixed64Size;
import static com.google.protobuf.CodedOutputStream.computeFixed64SizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeTagSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32Size;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeUInt64Size;
import static com.google.protobuf.CodedOutputStream.computeUInt64SizeNoTag;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.blindrelay.wire.Answer;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Fragment;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.FrameOrBuilder;
import org.blindrelay.wire.Get;
import org.blindrelay.wire.Inclusion;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Place;
import org.blindrelay.wire.Push;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Read;
import org.blindrelay.wire.Receipt;
import org.blindrelay.wire.Release;
import org.blindrelay.wire.Stored;
import org.jspecify.annotations.Nullable;

/**
 * Straight-line readers and writers for a sync's frames. A request's body is forwarded as it was
 * read.
 */
public final class FlatWire {
  private FlatWire() {}

  /** Null for anything unusual, which is for the generated parser to read or refuse. */
  public static @Nullable Frame request(byte[] bytes) {
    ByteString all = Wire.bytes(bytes);
    try {
      return readFrame(Wire.input(all), all);
    } catch (IOException e) {
      return null;
    }
  }

  private static void usual(boolean is) throws IOException {
    if (!is) {
      throw new IOException("unusual");
    }
  }

  private static boolean isRequest(Frame m) {
    return (m.hasPut() || m.hasRead() || m.hasList() || m.hasGet() || m.hasRelease())
        && !m.hasReplica()
        && !m.hasKnownRevocations();
  }

  public static int sizeOf(Frame m) {
    return isRequest(m) ? size(m) : m.getSerializedSize();
  }

  static void writeTo(Frame m, CodedOutputStream out) throws IOException {
    if (isRequest(m)) {
      write(m, out);
    } else {
      m.writeTo(out);
    }
  }

  private static int nested(int field, int size) {
    return computeTagSize(field) + computeUInt32SizeNoTag(size) + size;
  }

  public static @Nullable ReplyBody reply(FrameOrBuilder frame) {
    byte[] bytes;
    try {
      switch (frame.getBodyCase()) {
        case ANSWER -> {
          bytes = new byte[size(frame.getAnswer())];
          write(frame.getAnswer(), CodedOutputStream.newInstance(bytes));
        }
        case LISTING -> {
          bytes = new byte[size(frame.getListing())];
          write(frame.getListing(), CodedOutputStream.newInstance(bytes));
        }
        case RECEIPT -> {
          bytes = new byte[size(frame.getReceipt())];
          write(frame.getReceipt(), CodedOutputStream.newInstance(bytes));
        }
        case STORED -> {
          bytes = new byte[size(frame.getStored())];
          write(frame.getStored(), CodedOutputStream.newInstance(bytes));
        }
        case PUSH -> {
          bytes = new byte[size(frame.getPush())];
          write(frame.getPush(), CodedOutputStream.newInstance(bytes));
        }
        default -> {
          return null;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new ReplyBody.Encoded(frame.getBodyCase(), Wire.bytes(bytes));
  }

  private static Frame readFrame(CodedInputStream in, ByteString all) throws IOException {
    Frame.Builder m = Frame.newBuilder();
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      switch (tag) {
        case 1 << 3 | 0 -> m.setRequest(in.readUInt64());
        case 2 << 3 | 0 -> m.setNode(in.readUInt32());
        case 3 << 3 | 0 -> m.setSession(in.readUInt64());
        case 4 << 3 | 2 -> m.setDevice(in.readBytes());
        case 70 << 3 | 0 -> m.setMapVersion(in.readUInt64());
        case 230 << 3 | 0 -> m.setLineMs(in.readUInt32());
        case 240 << 3 | 0 -> m.setPartsKeptMs(in.readUInt32());
        case 110 << 3 | 1 -> m.setRevocationsHash(in.readFixed64());
        case 220 << 3 | 0 -> m.setBehind(in.readBool());
        case 210 << 3 | 0 -> m.setPulseMs(in.readUInt32());
        case 7 << 3 | 2 -> {
          usual(m.getBodyCase() == Frame.BodyCase.BODY_NOT_SET);
          m.setRead(readRead(in, all));
        }
        case 9 << 3 | 2 -> {
          usual(m.getBodyCase() == Frame.BodyCase.BODY_NOT_SET);
          m.setRelease(readRelease(in, all));
        }
        case 10 << 3 | 2 -> {
          usual(m.getBodyCase() == Frame.BodyCase.BODY_NOT_SET);
          m.setPut(readPut(in, all));
        }
        case 13 << 3 | 2 -> {
          usual(m.getBodyCase() == Frame.BodyCase.BODY_NOT_SET);
          m.setGet(readGet(in, all));
        }
        case 16 << 3 | 2 -> {
          usual(m.getBodyCase() == Frame.BodyCase.BODY_NOT_SET);
          m.setList(readAsk(in, all));
        }
        case 72 << 3 | 2 -> m.setMapUpdate(in.readBytes());
        default -> {
          return null;
        }
      }
    }
    return m.build();
  }

  private static Put readPut(CodedInputStream in, ByteString all) throws IOException {
    Put.Builder m = Put.newBuilder();
    int length = in.readRawVarint32();
    int outer = in.pushLimit(length);
    m.setAsRead(all.substring(in.getTotalBytesRead(), in.getTotalBytesRead() + length));
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      switch (tag) {
        case 1 << 3 | 2 -> m.setSpace(in.readBytes());
        case 2 << 3 | 0 -> m.setEpoch(in.readUInt64());
        case 3 << 3 | 2 -> m.setOfferedItems(in.readBytes());
        case 4 << 3 | 2 -> m.setOfferedParts(in.readBytes());
        case 5 << 3 | 2 -> m.addParts(in.readBytes());
        case 6 << 3 | 2 -> m.addItems(in.readBytes());
        case 10 << 3 | 0 -> m.setAlone(in.readBool());
        case 11 << 3 | 0 -> m.setQuery(in.readBool());
        case 210 << 3 | 0 -> m.setReserve(in.readBool());
        case 80 << 3 | 2 -> m.setWaybill(in.readBytes());
        case 150 << 3 | 0 -> m.setFromCluster(in.readBool());
        case 151 << 3 | 0 -> m.setPartial(in.readBool());
        case 30 << 3 | 2 -> m.setWithoutParts(in.readBytes());
        case 160 << 3 | 2 -> {
          usual(!m.hasFragment());
          m.setFragment(readFragment(in, all));
        }
        case 13 << 3 | 0 -> m.setWithContext(in.readBool());
        case 35 << 3 | 2 -> m.addPartsOf(in.readBytes());
        case 36 << 3 | 0 -> m.setBacklog(in.readBool());
        default -> usual(false);
      }
    }
    in.popLimit(outer);
    return m.build();
  }

  private static Read readRead(CodedInputStream in, ByteString all) throws IOException {
    Read.Builder m = Read.newBuilder();
    int length = in.readRawVarint32();
    int outer = in.pushLimit(length);
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      switch (tag) {
        case 1 << 3 | 2 -> m.setNonce(in.readBytes());
        case 2 << 3 | 0 -> m.setLeaseMs(in.readUInt32());
        case 3 << 3 | 2 -> {
          m.addAsks(readAsk(in, all));
        }
        case 4 << 3 | 0 -> m.setWatch(in.readBool());
        case 5 << 3 | 0 -> m.setQuorumOnly(in.readBool());
        case 13 << 3 | 0 -> m.setWithReceipts(in.readBool());
        case 250 << 3 | 0 -> m.setStandbyFor(in.readUInt32());
        default -> usual(false);
      }
    }
    in.popLimit(outer);
    return m.build();
  }

  private static Ask readAsk(CodedInputStream in, ByteString all) throws IOException {
    Ask.Builder m = Ask.newBuilder();
    int length = in.readRawVarint32();
    int outer = in.pushLimit(length);
    m.setAsRead(all.substring(in.getTotalBytesRead(), in.getTotalBytesRead() + length));
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      switch (tag) {
        case 1 << 3 | 2 -> m.setSpace(in.readBytes());
        case 2 << 3 | 0 -> m.setEpoch(in.readUInt64());
        case 3 << 3 | 2 -> {
          m.addPlaces(readPlace(in, all));
        }
        case 4 << 3 | 2 -> m.setTopic(in.readBytes());
        case 5 << 3 | 1 -> m.addHeld(in.readFixed64());
        case 5 << 3 | 2 -> {
          int rest = in.pushLimit(in.readRawVarint32());
          while (!in.isAtEnd()) {
            m.addHeld(in.readFixed64());
          }
          in.popLimit(rest);
        }
        case 6 << 3 | 0 -> m.setIndex(in.readUInt32());
        case 7 << 3 | 0 -> m.setStreamBytes(in.readUInt32());
        case 8 << 3 | 0 -> m.setSource(in.readUInt32());
        case 9 << 3 | 0 -> m.setUnwatched(in.readBool());
        case 10 << 3 | 0 -> m.setOptional(in.readBool());
        case 160 << 3 | 0 -> m.setMaxIds(in.readUInt32());
        case 161 << 3 | 0 -> m.setWithAttachments(in.readBool());
        case 13 << 3 | 2 -> m.setUnproved(in.readBytes());
        case 14 << 3 | 1 -> m.addPrefixes(in.readFixed64());
        case 14 << 3 | 2 -> {
          int rest = in.pushLimit(in.readRawVarint32());
          while (!in.isAtEnd()) {
            m.addPrefixes(in.readFixed64());
          }
          in.popLimit(rest);
        }
        case 15 << 3 | 0 -> m.addEnds(in.readUInt64());
        case 15 << 3 | 2 -> {
          int rest = in.pushLimit(in.readRawVarint32());
          while (!in.isAtEnd()) {
            m.addEnds(in.readUInt64());
          }
          in.popLimit(rest);
        }
        case 12 << 3 | 0 -> m.setReserve(in.readUInt32());
        default -> usual(false);
      }
    }
    in.popLimit(outer);
    return m.build();
  }

  private static Place readPlace(CodedInputStream in, ByteString all) throws IOException {
    Place.Builder m = Place.newBuilder();
    int length = in.readRawVarint32();
    int outer = in.pushLimit(length);
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      switch (tag) {
        case 1 << 3 | 0 -> m.setPosition(in.readUInt64());
        case 2 << 3 | 2 -> m.setHash(in.readBytes());
        default -> usual(false);
      }
    }
    in.popLimit(outer);
    return m.build();
  }

  private static Get readGet(CodedInputStream in, ByteString all) throws IOException {
    Get.Builder m = Get.newBuilder();
    int length = in.readRawVarint32();
    int outer = in.pushLimit(length);
    m.setAsRead(all.substring(in.getTotalBytesRead(), in.getTotalBytesRead() + length));
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      switch (tag) {
        case 1 << 3 | 2 -> m.setSpace(in.readBytes());
        case 2 << 3 | 2 -> m.setItems(in.readBytes());
        case 3 << 3 | 2 -> m.setParts(in.readBytes());
        case 4 << 3 | 0 -> m.setWithParts(in.readBool());
        case 5 << 3 | 0 -> m.setRecheck(in.readBool());
        case 160 << 3 | 0 -> m.addOffsets(in.readUInt32());
        case 160 << 3 | 2 -> {
          int rest = in.pushLimit(in.readRawVarint32());
          while (!in.isAtEnd()) {
            m.addOffsets(in.readUInt32());
          }
          in.popLimit(rest);
        }
        case 35 << 3 | 2 -> m.setColdTier(in.readBytes());
        default -> usual(false);
      }
    }
    in.popLimit(outer);
    return m.build();
  }

  private static Release readRelease(CodedInputStream in, ByteString all) throws IOException {
    Release.Builder m = Release.newBuilder();
    int length = in.readRawVarint32();
    int outer = in.pushLimit(length);
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      switch (tag) {
        case 1 << 3 | 2 -> m.setNonce(in.readBytes());
        case 2 << 3 | 0 -> m.setIdle(in.readBool());
        case 3 << 3 | 0 -> m.setUnwatch(in.readBool());
        case 4 << 3 | 2 -> m.setSpaces(in.readBytes());
        default -> usual(false);
      }
    }
    in.popLimit(outer);
    return m.build();
  }

  private static Fragment readFragment(CodedInputStream in, ByteString all) throws IOException {
    Fragment.Builder m = Fragment.newBuilder();
    int length = in.readRawVarint32();
    int outer = in.pushLimit(length);
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      switch (tag) {
        case 1 << 3 | 2 -> m.setId(in.readBytes());
        case 2 << 3 | 0 -> m.setOffset(in.readUInt32());
        case 3 << 3 | 2 -> m.setData(in.readBytes());
        case 4 << 3 | 0 -> m.setTotal(in.readUInt32());
        case 5 << 3 | 0 -> m.setPart(in.readBool());
        case 6 << 3 | 0 -> m.setIndex(in.readUInt32());
        default -> usual(false);
      }
    }
    in.popLimit(outer);
    return m.build();
  }

  private static int size(Frame m) {
    int size = 0;
    if (m.getRequest() != 0) {
      size += computeUInt64Size(1, m.getRequest());
    }
    if (m.getNode() != 0) {
      size += computeUInt32Size(2, m.getNode());
    }
    if (m.getSession() != 0) {
      size += computeUInt64Size(3, m.getSession());
    }
    if (!m.getDevice().isEmpty()) {
      size += computeBytesSize(4, m.getDevice());
    }
    if (m.getMapVersion() != 0) {
      size += computeUInt64Size(70, m.getMapVersion());
    }
    if (m.getLineMs() != 0) {
      size += computeUInt32Size(230, m.getLineMs());
    }
    if (m.getPartsKeptMs() != 0) {
      size += computeUInt32Size(240, m.getPartsKeptMs());
    }
    if (m.getRevocationsHash() != 0) {
      size += computeFixed64Size(110, m.getRevocationsHash());
    }
    if (m.getBehind()) {
      size += computeBoolSize(220, m.getBehind());
    }
    if (m.getPulseMs() != 0) {
      size += computeUInt32Size(210, m.getPulseMs());
    }
    if (m.hasRead()) {
      size += nested(7, size(m.getRead()));
    }
    if (m.hasAnswer()) {
      size += nested(8, size(m.getAnswer()));
    }
    if (m.hasRelease()) {
      size += nested(9, size(m.getRelease()));
    }
    if (m.hasPut()) {
      size += nested(10, size(m.getPut()));
    }
    if (m.hasStored()) {
      size += nested(11, size(m.getStored()));
    }
    if (m.hasReceipt()) {
      size += nested(12, size(m.getReceipt()));
    }
    if (m.hasGet()) {
      size += nested(13, size(m.getGet()));
    }
    if (m.hasList()) {
      size += nested(16, size(m.getList()));
    }
    if (m.hasListing()) {
      size += nested(17, size(m.getListing()));
    }
    if (m.hasPush()) {
      size += nested(40, size(m.getPush()));
    }
    if (!m.getMapUpdate().isEmpty()) {
      size += computeBytesSize(72, m.getMapUpdate());
    }
    return size;
  }

  private static void write(Frame m, CodedOutputStream out) throws IOException {
    if (m.getRequest() != 0) {
      out.writeUInt64(1, m.getRequest());
    }
    if (m.getNode() != 0) {
      out.writeUInt32(2, m.getNode());
    }
    if (m.getSession() != 0) {
      out.writeUInt64(3, m.getSession());
    }
    if (!m.getDevice().isEmpty()) {
      out.writeBytes(4, m.getDevice());
    }
    if (m.getMapVersion() != 0) {
      out.writeUInt64(70, m.getMapVersion());
    }
    if (m.getLineMs() != 0) {
      out.writeUInt32(230, m.getLineMs());
    }
    if (m.getPartsKeptMs() != 0) {
      out.writeUInt32(240, m.getPartsKeptMs());
    }
    if (m.getRevocationsHash() != 0) {
      out.writeFixed64(110, m.getRevocationsHash());
    }
    if (m.getBehind()) {
      out.writeBool(220, m.getBehind());
    }
    if (m.getPulseMs() != 0) {
      out.writeUInt32(210, m.getPulseMs());
    }
    if (m.hasRead()) {
      out.writeTag(7, 2);
      out.writeUInt32NoTag(size(m.getRead()));
      write(m.getRead(), out);
    }
    if (m.hasAnswer()) {
      out.writeTag(8, 2);
      out.writeUInt32NoTag(size(m.getAnswer()));
      write(m.getAnswer(), out);
    }
    if (m.hasRelease()) {
      out.writeTag(9, 2);
      out.writeUInt32NoTag(size(m.getRelease()));
      write(m.getRelease(), out);
    }
    if (m.hasPut()) {
      out.writeTag(10, 2);
      out.writeUInt32NoTag(size(m.getPut()));
      write(m.getPut(), out);
    }
    if (m.hasStored()) {
      out.writeTag(11, 2);
      out.writeUInt32NoTag(size(m.getStored()));
      write(m.getStored(), out);
    }
    if (m.hasReceipt()) {
      out.writeTag(12, 2);
      out.writeUInt32NoTag(size(m.getReceipt()));
      write(m.getReceipt(), out);
    }
    if (m.hasGet()) {
      out.writeTag(13, 2);
      out.writeUInt32NoTag(size(m.getGet()));
      write(m.getGet(), out);
    }
    if (m.hasList()) {
      out.writeTag(16, 2);
      out.writeUInt32NoTag(size(m.getList()));
      write(m.getList(), out);
    }
    if (m.hasListing()) {
      out.writeTag(17, 2);
      out.writeUInt32NoTag(size(m.getListing()));
      write(m.getListing(), out);
    }
    if (m.hasPush()) {
      out.writeTag(40, 2);
      out.writeUInt32NoTag(size(m.getPush()));
      write(m.getPush(), out);
    }
    if (!m.getMapUpdate().isEmpty()) {
      out.writeBytes(72, m.getMapUpdate());
    }
  }

  private static int size(Put m) {
    int size = 0;
    if (!m.getAsRead().isEmpty()) {
      return size + m.getAsRead().size();
    }
    if (!m.getSpace().isEmpty()) {
      size += computeBytesSize(1, m.getSpace());
    }
    if (m.getEpoch() != 0) {
      size += computeUInt64Size(2, m.getEpoch());
    }
    if (!m.getOfferedItems().isEmpty()) {
      size += computeBytesSize(3, m.getOfferedItems());
    }
    if (!m.getOfferedParts().isEmpty()) {
      size += computeBytesSize(4, m.getOfferedParts());
    }
    for (int i = 0; i < m.getPartsCount(); i++) {
      size += computeBytesSize(5, m.getParts(i));
    }
    for (int i = 0; i < m.getItemsCount(); i++) {
      size += computeBytesSize(6, m.getItems(i));
    }
    if (m.getAlone()) {
      size += computeBoolSize(10, m.getAlone());
    }
    if (m.getQuery()) {
      size += computeBoolSize(11, m.getQuery());
    }
    if (m.getReserve()) {
      size += computeBoolSize(210, m.getReserve());
    }
    if (!m.getWaybill().isEmpty()) {
      size += computeBytesSize(80, m.getWaybill());
    }
    if (m.getFromCluster()) {
      size += computeBoolSize(150, m.getFromCluster());
    }
    if (m.getPartial()) {
      size += computeBoolSize(151, m.getPartial());
    }
    if (!m.getWithoutParts().isEmpty()) {
      size += computeBytesSize(30, m.getWithoutParts());
    }
    if (m.hasFragment()) {
      size += nested(160, size(m.getFragment()));
    }
    if (m.getWithContext()) {
      size += computeBoolSize(13, m.getWithContext());
    }
    for (int i = 0; i < m.getPartsOfCount(); i++) {
      size += computeBytesSize(35, m.getPartsOf(i));
    }
    if (m.getBacklog()) {
      size += computeBoolSize(36, m.getBacklog());
    }
    return size;
  }

  private static void write(Put m, CodedOutputStream out) throws IOException {
    if (!m.getAsRead().isEmpty()) {
      out.writeRawBytes(m.getAsRead());
      return;
    }
    if (!m.getSpace().isEmpty()) {
      out.writeBytes(1, m.getSpace());
    }
    if (m.getEpoch() != 0) {
      out.writeUInt64(2, m.getEpoch());
    }
    if (!m.getOfferedItems().isEmpty()) {
      out.writeBytes(3, m.getOfferedItems());
    }
    if (!m.getOfferedParts().isEmpty()) {
      out.writeBytes(4, m.getOfferedParts());
    }
    for (int i = 0; i < m.getPartsCount(); i++) {
      out.writeBytes(5, m.getParts(i));
    }
    for (int i = 0; i < m.getItemsCount(); i++) {
      out.writeBytes(6, m.getItems(i));
    }
    if (m.getAlone()) {
      out.writeBool(10, m.getAlone());
    }
    if (m.getQuery()) {
      out.writeBool(11, m.getQuery());
    }
    if (m.getReserve()) {
      out.writeBool(210, m.getReserve());
    }
    if (!m.getWaybill().isEmpty()) {
      out.writeBytes(80, m.getWaybill());
    }
    if (m.getFromCluster()) {
      out.writeBool(150, m.getFromCluster());
    }
    if (m.getPartial()) {
      out.writeBool(151, m.getPartial());
    }
    if (!m.getWithoutParts().isEmpty()) {
      out.writeBytes(30, m.getWithoutParts());
    }
    if (m.hasFragment()) {
      out.writeTag(160, 2);
      out.writeUInt32NoTag(size(m.getFragment()));
      write(m.getFragment(), out);
    }
    if (m.getWithContext()) {
      out.writeBool(13, m.getWithContext());
    }
    for (int i = 0; i < m.getPartsOfCount(); i++) {
      out.writeBytes(35, m.getPartsOf(i));
    }
    if (m.getBacklog()) {
      out.writeBool(36, m.getBacklog());
    }
  }

  private static int size(Read m) {
    int size = 0;
    if (!m.getNonce().isEmpty()) {
      size += computeBytesSize(1, m.getNonce());
    }
    if (m.getLeaseMs() != 0) {
      size += computeUInt32Size(2, m.getLeaseMs());
    }
    for (int i = 0; i < m.getAsksCount(); i++) {
      size += nested(3, size(m.getAsks(i)));
    }
    if (m.getWatch()) {
      size += computeBoolSize(4, m.getWatch());
    }
    if (m.getQuorumOnly()) {
      size += computeBoolSize(5, m.getQuorumOnly());
    }
    if (m.getWithReceipts()) {
      size += computeBoolSize(13, m.getWithReceipts());
    }
    if (m.hasStandbyFor()) {
      size += computeUInt32Size(250, m.getStandbyFor());
    }
    return size;
  }

  private static void write(Read m, CodedOutputStream out) throws IOException {
    if (!m.getNonce().isEmpty()) {
      out.writeBytes(1, m.getNonce());
    }
    if (m.getLeaseMs() != 0) {
      out.writeUInt32(2, m.getLeaseMs());
    }
    for (int i = 0; i < m.getAsksCount(); i++) {
      out.writeTag(3, 2);
      out.writeUInt32NoTag(size(m.getAsks(i)));
      write(m.getAsks(i), out);
    }
    if (m.getWatch()) {
      out.writeBool(4, m.getWatch());
    }
    if (m.getQuorumOnly()) {
      out.writeBool(5, m.getQuorumOnly());
    }
    if (m.getWithReceipts()) {
      out.writeBool(13, m.getWithReceipts());
    }
    if (m.hasStandbyFor()) {
      out.writeUInt32(250, m.getStandbyFor());
    }
  }

  private static int size(Ask m) {
    int size = 0;
    if (!m.getAsRead().isEmpty()) {
      size += computeUInt32Size(6, m.getIndex());
      size += computeUInt32Size(7, m.getStreamBytes());
      size += computeBoolSize(9, m.getUnwatched());
      size += computeUInt32Size(160, m.getMaxIds());
      return size + m.getAsRead().size();
    }
    if (!m.getSpace().isEmpty()) {
      size += computeBytesSize(1, m.getSpace());
    }
    if (m.getEpoch() != 0) {
      size += computeUInt64Size(2, m.getEpoch());
    }
    for (int i = 0; i < m.getPlacesCount(); i++) {
      size += nested(3, size(m.getPlaces(i)));
    }
    if (!m.getTopic().isEmpty()) {
      size += computeBytesSize(4, m.getTopic());
    }
    if (m.getHeldCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getHeldCount(); i++) {
        packed += computeFixed64SizeNoTag(m.getHeld(i));
      }
      size += nested(5, packed);
    }
    if (m.getIndex() != 0) {
      size += computeUInt32Size(6, m.getIndex());
    }
    if (m.getStreamBytes() != 0) {
      size += computeUInt32Size(7, m.getStreamBytes());
    }
    if (m.getSource() != 0) {
      size += computeUInt32Size(8, m.getSource());
    }
    if (m.getUnwatched()) {
      size += computeBoolSize(9, m.getUnwatched());
    }
    if (m.getOptional()) {
      size += computeBoolSize(10, m.getOptional());
    }
    if (m.getMaxIds() != 0) {
      size += computeUInt32Size(160, m.getMaxIds());
    }
    if (m.getWithAttachments()) {
      size += computeBoolSize(161, m.getWithAttachments());
    }
    if (!m.getUnproved().isEmpty()) {
      size += computeBytesSize(13, m.getUnproved());
    }
    if (m.getPrefixesCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getPrefixesCount(); i++) {
        packed += computeFixed64SizeNoTag(m.getPrefixes(i));
      }
      size += nested(14, packed);
    }
    if (m.getEndsCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getEndsCount(); i++) {
        packed += computeUInt64SizeNoTag(m.getEnds(i));
      }
      size += nested(15, packed);
    }
    if (m.hasReserve()) {
      size += computeUInt32Size(12, m.getReserve());
    }
    return size;
  }

  private static void write(Ask m, CodedOutputStream out) throws IOException {
    if (!m.getAsRead().isEmpty()) {
      out.writeRawBytes(m.getAsRead());
      out.writeUInt32(6, m.getIndex());
      out.writeUInt32(7, m.getStreamBytes());
      out.writeBool(9, m.getUnwatched());
      out.writeUInt32(160, m.getMaxIds());
      return;
    }
    if (!m.getSpace().isEmpty()) {
      out.writeBytes(1, m.getSpace());
    }
    if (m.getEpoch() != 0) {
      out.writeUInt64(2, m.getEpoch());
    }
    for (int i = 0; i < m.getPlacesCount(); i++) {
      out.writeTag(3, 2);
      out.writeUInt32NoTag(size(m.getPlaces(i)));
      write(m.getPlaces(i), out);
    }
    if (!m.getTopic().isEmpty()) {
      out.writeBytes(4, m.getTopic());
    }
    if (m.getHeldCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getHeldCount(); i++) {
        packed += computeFixed64SizeNoTag(m.getHeld(i));
      }
      out.writeTag(5, 2);
      out.writeUInt32NoTag(packed);
      for (int i = 0; i < m.getHeldCount(); i++) {
        out.writeFixed64NoTag(m.getHeld(i));
      }
    }
    if (m.getIndex() != 0) {
      out.writeUInt32(6, m.getIndex());
    }
    if (m.getStreamBytes() != 0) {
      out.writeUInt32(7, m.getStreamBytes());
    }
    if (m.getSource() != 0) {
      out.writeUInt32(8, m.getSource());
    }
    if (m.getUnwatched()) {
      out.writeBool(9, m.getUnwatched());
    }
    if (m.getOptional()) {
      out.writeBool(10, m.getOptional());
    }
    if (m.getMaxIds() != 0) {
      out.writeUInt32(160, m.getMaxIds());
    }
    if (m.getWithAttachments()) {
      out.writeBool(161, m.getWithAttachments());
    }
    if (!m.getUnproved().isEmpty()) {
      out.writeBytes(13, m.getUnproved());
    }
    if (m.getPrefixesCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getPrefixesCount(); i++) {
        packed += computeFixed64SizeNoTag(m.getPrefixes(i));
      }
      out.writeTag(14, 2);
      out.writeUInt32NoTag(packed);
      for (int i = 0; i < m.getPrefixesCount(); i++) {
        out.writeFixed64NoTag(m.getPrefixes(i));
      }
    }
    if (m.getEndsCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getEndsCount(); i++) {
        packed += computeUInt64SizeNoTag(m.getEnds(i));
      }
      out.writeTag(15, 2);
      out.writeUInt32NoTag(packed);
      for (int i = 0; i < m.getEndsCount(); i++) {
        out.writeUInt64NoTag(m.getEnds(i));
      }
    }
    if (m.hasReserve()) {
      out.writeUInt32(12, m.getReserve());
    }
  }

  private static int size(Place m) {
    int size = 0;
    if (m.getPosition() != 0) {
      size += computeUInt64Size(1, m.getPosition());
    }
    if (!m.getHash().isEmpty()) {
      size += computeBytesSize(2, m.getHash());
    }
    return size;
  }

  private static void write(Place m, CodedOutputStream out) throws IOException {
    if (m.getPosition() != 0) {
      out.writeUInt64(1, m.getPosition());
    }
    if (!m.getHash().isEmpty()) {
      out.writeBytes(2, m.getHash());
    }
  }

  private static int size(Get m) {
    int size = 0;
    if (!m.getAsRead().isEmpty()) {
      return size + m.getAsRead().size();
    }
    if (!m.getSpace().isEmpty()) {
      size += computeBytesSize(1, m.getSpace());
    }
    if (!m.getItems().isEmpty()) {
      size += computeBytesSize(2, m.getItems());
    }
    if (!m.getParts().isEmpty()) {
      size += computeBytesSize(3, m.getParts());
    }
    if (m.getWithParts()) {
      size += computeBoolSize(4, m.getWithParts());
    }
    if (m.getRecheck()) {
      size += computeBoolSize(5, m.getRecheck());
    }
    if (m.getOffsetsCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getOffsetsCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getOffsets(i));
      }
      size += nested(160, packed);
    }
    if (!m.getColdTier().isEmpty()) {
      size += computeBytesSize(35, m.getColdTier());
    }
    return size;
  }

  private static void write(Get m, CodedOutputStream out) throws IOException {
    if (!m.getAsRead().isEmpty()) {
      out.writeRawBytes(m.getAsRead());
      return;
    }
    if (!m.getSpace().isEmpty()) {
      out.writeBytes(1, m.getSpace());
    }
    if (!m.getItems().isEmpty()) {
      out.writeBytes(2, m.getItems());
    }
    if (!m.getParts().isEmpty()) {
      out.writeBytes(3, m.getParts());
    }
    if (m.getWithParts()) {
      out.writeBool(4, m.getWithParts());
    }
    if (m.getRecheck()) {
      out.writeBool(5, m.getRecheck());
    }
    if (m.getOffsetsCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getOffsetsCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getOffsets(i));
      }
      out.writeTag(160, 2);
      out.writeUInt32NoTag(packed);
      for (int i = 0; i < m.getOffsetsCount(); i++) {
        out.writeUInt32NoTag(m.getOffsets(i));
      }
    }
    if (!m.getColdTier().isEmpty()) {
      out.writeBytes(35, m.getColdTier());
    }
  }

  private static int size(Release m) {
    int size = 0;
    if (!m.getNonce().isEmpty()) {
      size += computeBytesSize(1, m.getNonce());
    }
    if (m.getIdle()) {
      size += computeBoolSize(2, m.getIdle());
    }
    if (m.getUnwatch()) {
      size += computeBoolSize(3, m.getUnwatch());
    }
    if (!m.getSpaces().isEmpty()) {
      size += computeBytesSize(4, m.getSpaces());
    }
    return size;
  }

  private static void write(Release m, CodedOutputStream out) throws IOException {
    if (!m.getNonce().isEmpty()) {
      out.writeBytes(1, m.getNonce());
    }
    if (m.getIdle()) {
      out.writeBool(2, m.getIdle());
    }
    if (m.getUnwatch()) {
      out.writeBool(3, m.getUnwatch());
    }
    if (!m.getSpaces().isEmpty()) {
      out.writeBytes(4, m.getSpaces());
    }
  }

  private static int size(Fragment m) {
    int size = 0;
    if (!m.getId().isEmpty()) {
      size += computeBytesSize(1, m.getId());
    }
    if (m.getOffset() != 0) {
      size += computeUInt32Size(2, m.getOffset());
    }
    if (!m.getData().isEmpty()) {
      size += computeBytesSize(3, m.getData());
    }
    if (m.getTotal() != 0) {
      size += computeUInt32Size(4, m.getTotal());
    }
    if (m.getPart()) {
      size += computeBoolSize(5, m.getPart());
    }
    if (m.getIndex() != 0) {
      size += computeUInt32Size(6, m.getIndex());
    }
    return size;
  }

  private static void write(Fragment m, CodedOutputStream out) throws IOException {
    if (!m.getId().isEmpty()) {
      out.writeBytes(1, m.getId());
    }
    if (m.getOffset() != 0) {
      out.writeUInt32(2, m.getOffset());
    }
    if (!m.getData().isEmpty()) {
      out.writeBytes(3, m.getData());
    }
    if (m.getTotal() != 0) {
      out.writeUInt32(4, m.getTotal());
    }
    if (m.getPart()) {
      out.writeBool(5, m.getPart());
    }
    if (m.getIndex() != 0) {
      out.writeUInt32(6, m.getIndex());
    }
  }

  private static int size(Answer m) {
    int size = 0;
    for (int i = 0; i < m.getListingsCount(); i++) {
      size += nested(1, size(m.getListings(i)));
    }
    if (!m.getSignature().isEmpty()) {
      size += computeBytesSize(2, m.getSignature());
    }
    return size;
  }

  private static void write(Answer m, CodedOutputStream out) throws IOException {
    for (int i = 0; i < m.getListingsCount(); i++) {
      out.writeTag(1, 2);
      out.writeUInt32NoTag(size(m.getListings(i)));
      write(m.getListings(i), out);
    }
    if (!m.getSignature().isEmpty()) {
      out.writeBytes(2, m.getSignature());
    }
  }

  private static int size(Listing m) {
    int size = 0;
    if (m.getStatusValue() != 0) {
      size += computeEnumSize(1, m.getStatusValue());
    }
    if (!m.getIds().isEmpty()) {
      size += computeBytesSize(2, m.getIds());
    }
    if (m.getWeightsCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getWeightsCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getWeights(i));
      }
      size += nested(3, packed);
    }
    if (m.getMore()) {
      size += computeBoolSize(4, m.getMore());
    }
    if (m.hasEnd()) {
      size += nested(5, size(m.getEnd()));
    }
    if (!m.getRoot().isEmpty()) {
      size += computeBytesSize(6, m.getRoot());
    }
    if (m.getIndex() != 0) {
      size += computeUInt32Size(8, m.getIndex());
    }
    if (m.getIncarnationsCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getIncarnationsCount(); i++) {
        packed += computeUInt64SizeNoTag(m.getIncarnations(i));
      }
      size += nested(9, packed);
    }
    if (m.getStreamedCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getStreamedCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getStreamed(i));
      }
      size += nested(10, packed);
    }
    if (m.getStreamedBytes() != 0) {
      size += computeUInt32Size(11, m.getStreamedBytes());
    }
    if (!m.getDamaged().isEmpty()) {
      size += computeBytesSize(30, m.getDamaged());
    }
    if (m.getMoreDamaged()) {
      size += computeBoolSize(31, m.getMoreDamaged());
    }
    if (!m.getContext().isEmpty()) {
      size += computeBytesSize(13, m.getContext());
    }
    if (m.getLackingCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getLackingCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getLacking(i));
      }
      size += nested(14, packed);
    }
    if (m.getProved() != 0) {
      size += computeUInt64Size(27, m.getProved());
    }
    if (m.getChangedCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getChangedCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getChanged(i));
      }
      size += nested(15, packed);
    }
    return size;
  }

  private static void write(Listing m, CodedOutputStream out) throws IOException {
    if (m.getStatusValue() != 0) {
      out.writeEnum(1, m.getStatusValue());
    }
    if (!m.getIds().isEmpty()) {
      out.writeBytes(2, m.getIds());
    }
    if (m.getWeightsCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getWeightsCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getWeights(i));
      }
      out.writeTag(3, 2);
      out.writeUInt32NoTag(packed);
      for (int i = 0; i < m.getWeightsCount(); i++) {
        out.writeUInt32NoTag(m.getWeights(i));
      }
    }
    if (m.getMore()) {
      out.writeBool(4, m.getMore());
    }
    if (m.hasEnd()) {
      out.writeTag(5, 2);
      out.writeUInt32NoTag(size(m.getEnd()));
      write(m.getEnd(), out);
    }
    if (!m.getRoot().isEmpty()) {
      out.writeBytes(6, m.getRoot());
    }
    if (m.getIndex() != 0) {
      out.writeUInt32(8, m.getIndex());
    }
    if (m.getIncarnationsCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getIncarnationsCount(); i++) {
        packed += computeUInt64SizeNoTag(m.getIncarnations(i));
      }
      out.writeTag(9, 2);
      out.writeUInt32NoTag(packed);
      for (int i = 0; i < m.getIncarnationsCount(); i++) {
        out.writeUInt64NoTag(m.getIncarnations(i));
      }
    }
    if (m.getStreamedCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getStreamedCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getStreamed(i));
      }
      out.writeTag(10, 2);
      out.writeUInt32NoTag(packed);
      for (int i = 0; i < m.getStreamedCount(); i++) {
        out.writeUInt32NoTag(m.getStreamed(i));
      }
    }
    if (m.getStreamedBytes() != 0) {
      out.writeUInt32(11, m.getStreamedBytes());
    }
    if (!m.getDamaged().isEmpty()) {
      out.writeBytes(30, m.getDamaged());
    }
    if (m.getMoreDamaged()) {
      out.writeBool(31, m.getMoreDamaged());
    }
    if (!m.getContext().isEmpty()) {
      out.writeBytes(13, m.getContext());
    }
    if (m.getLackingCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getLackingCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getLacking(i));
      }
      out.writeTag(14, 2);
      out.writeUInt32NoTag(packed);
      for (int i = 0; i < m.getLackingCount(); i++) {
        out.writeUInt32NoTag(m.getLacking(i));
      }
    }
    if (m.getProved() != 0) {
      out.writeUInt64(27, m.getProved());
    }
    if (m.getChangedCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getChangedCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getChanged(i));
      }
      out.writeTag(15, 2);
      out.writeUInt32NoTag(packed);
      for (int i = 0; i < m.getChangedCount(); i++) {
        out.writeUInt32NoTag(m.getChanged(i));
      }
    }
  }

  private static int size(Receipt m) {
    int size = 0;
    if (!m.getSpace().isEmpty()) {
      size += computeBytesSize(1, m.getSpace());
    }
    if (m.getEpoch() != 0) {
      size += computeUInt64Size(2, m.getEpoch());
    }
    if (m.getIncarnationsCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getIncarnationsCount(); i++) {
        packed += computeUInt64SizeNoTag(m.getIncarnations(i));
      }
      size += nested(3, packed);
    }
    if (!m.getIds().isEmpty()) {
      size += computeBytesSize(4, m.getIds());
    }
    if (!m.getSignature().isEmpty()) {
      size += computeBytesSize(5, m.getSignature());
    }
    if (m.getPlacementCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getPlacementCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getPlacement(i));
      }
      size += nested(6, packed);
    }
    if (m.hasStored()) {
      size += nested(10, size(m.getStored()));
    }
    if (!m.getContext().isEmpty()) {
      size += computeBytesSize(13, m.getContext());
    }
    if (m.hasInclusion()) {
      size += nested(14, size(m.getInclusion()));
    }
    return size;
  }

  private static void write(Receipt m, CodedOutputStream out) throws IOException {
    if (!m.getSpace().isEmpty()) {
      out.writeBytes(1, m.getSpace());
    }
    if (m.getEpoch() != 0) {
      out.writeUInt64(2, m.getEpoch());
    }
    if (m.getIncarnationsCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getIncarnationsCount(); i++) {
        packed += computeUInt64SizeNoTag(m.getIncarnations(i));
      }
      out.writeTag(3, 2);
      out.writeUInt32NoTag(packed);
      for (int i = 0; i < m.getIncarnationsCount(); i++) {
        out.writeUInt64NoTag(m.getIncarnations(i));
      }
    }
    if (!m.getIds().isEmpty()) {
      out.writeBytes(4, m.getIds());
    }
    if (!m.getSignature().isEmpty()) {
      out.writeBytes(5, m.getSignature());
    }
    if (m.getPlacementCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getPlacementCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getPlacement(i));
      }
      out.writeTag(6, 2);
      out.writeUInt32NoTag(packed);
      for (int i = 0; i < m.getPlacementCount(); i++) {
        out.writeUInt32NoTag(m.getPlacement(i));
      }
    }
    if (m.hasStored()) {
      out.writeTag(10, 2);
      out.writeUInt32NoTag(size(m.getStored()));
      write(m.getStored(), out);
    }
    if (!m.getContext().isEmpty()) {
      out.writeBytes(13, m.getContext());
    }
    if (m.hasInclusion()) {
      out.writeTag(14, 2);
      out.writeUInt32NoTag(size(m.getInclusion()));
      write(m.getInclusion(), out);
    }
  }

  private static int size(Stored m) {
    int size = 0;
    if (!m.getMissingItems().isEmpty()) {
      size += computeBytesSize(1, m.getMissingItems());
    }
    if (!m.getMissingParts().isEmpty()) {
      size += computeBytesSize(2, m.getMissingParts());
    }
    if (m.getIncarnationsCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getIncarnationsCount(); i++) {
        packed += computeUInt64SizeNoTag(m.getIncarnations(i));
      }
      size += nested(3, packed);
    }
    if (m.getWithheld()) {
      size += computeBoolSize(10, m.getWithheld());
    }
    if (m.getAddedCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getAddedCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getAdded(i));
      }
      size += nested(11, packed);
    }
    if (!m.getEpochsWithoutSheets().isEmpty()) {
      size += computeBytesSize(110, m.getEpochsWithoutSheets());
    }
    if (!m.getUnreadableItems().isEmpty()) {
      size += computeBytesSize(120, m.getUnreadableItems());
    }
    if (!m.getAbsentParts().isEmpty()) {
      size += computeBytesSize(121, m.getAbsentParts());
    }
    if (m.getReservedByOthersCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getReservedByOthersCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getReservedByOthers(i));
      }
      size += nested(210, packed);
    }
    if (m.getArrivedCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getArrivedCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getArrived(i));
      }
      size += nested(211, packed);
    }
    if (m.getHandedOverCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getHandedOverCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getHandedOver(i));
      }
      size += nested(212, packed);
    }
    for (int i = 0; i < m.getBegunCount(); i++) {
      size += nested(160, size(m.getBegun(i)));
    }
    return size;
  }

  private static void write(Stored m, CodedOutputStream out) throws IOException {
    if (!m.getMissingItems().isEmpty()) {
      out.writeBytes(1, m.getMissingItems());
    }
    if (!m.getMissingParts().isEmpty()) {
      out.writeBytes(2, m.getMissingParts());
    }
    if (m.getIncarnationsCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getIncarnationsCount(); i++) {
        packed += computeUInt64SizeNoTag(m.getIncarnations(i));
      }
      out.writeTag(3, 2);
      out.writeUInt32NoTag(packed);
      for (int i = 0; i < m.getIncarnationsCount(); i++) {
        out.writeUInt64NoTag(m.getIncarnations(i));
      }
    }
    if (m.getWithheld()) {
      out.writeBool(10, m.getWithheld());
    }
    if (m.getAddedCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getAddedCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getAdded(i));
      }
      out.writeTag(11, 2);
      out.writeUInt32NoTag(packed);
      for (int i = 0; i < m.getAddedCount(); i++) {
        out.writeUInt32NoTag(m.getAdded(i));
      }
    }
    if (!m.getEpochsWithoutSheets().isEmpty()) {
      out.writeBytes(110, m.getEpochsWithoutSheets());
    }
    if (!m.getUnreadableItems().isEmpty()) {
      out.writeBytes(120, m.getUnreadableItems());
    }
    if (!m.getAbsentParts().isEmpty()) {
      out.writeBytes(121, m.getAbsentParts());
    }
    if (m.getReservedByOthersCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getReservedByOthersCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getReservedByOthers(i));
      }
      out.writeTag(210, 2);
      out.writeUInt32NoTag(packed);
      for (int i = 0; i < m.getReservedByOthersCount(); i++) {
        out.writeUInt32NoTag(m.getReservedByOthers(i));
      }
    }
    if (m.getArrivedCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getArrivedCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getArrived(i));
      }
      out.writeTag(211, 2);
      out.writeUInt32NoTag(packed);
      for (int i = 0; i < m.getArrivedCount(); i++) {
        out.writeUInt32NoTag(m.getArrived(i));
      }
    }
    if (m.getHandedOverCount() > 0) {
      int packed = 0;
      for (int i = 0; i < m.getHandedOverCount(); i++) {
        packed += computeUInt32SizeNoTag(m.getHandedOver(i));
      }
      out.writeTag(212, 2);
      out.writeUInt32NoTag(packed);
      for (int i = 0; i < m.getHandedOverCount(); i++) {
        out.writeUInt32NoTag(m.getHandedOver(i));
      }
    }
    for (int i = 0; i < m.getBegunCount(); i++) {
      out.writeTag(160, 2);
      out.writeUInt32NoTag(size(m.getBegun(i)));
      write(m.getBegun(i), out);
    }
  }

  private static int size(Push m) {
    int size = 0;
    if (!m.getSpace().isEmpty()) {
      size += computeBytesSize(1, m.getSpace());
    }
    if (!m.getId().isEmpty()) {
      size += computeBytesSize(2, m.getId());
    }
    if (!m.getItem().isEmpty()) {
      size += computeBytesSize(3, m.getItem());
    }
    for (int i = 0; i < m.getMoreCount(); i++) {
      size += nested(4, size(m.getMore(i)));
    }
    return size;
  }

  private static void write(Push m, CodedOutputStream out) throws IOException {
    if (!m.getSpace().isEmpty()) {
      out.writeBytes(1, m.getSpace());
    }
    if (!m.getId().isEmpty()) {
      out.writeBytes(2, m.getId());
    }
    if (!m.getItem().isEmpty()) {
      out.writeBytes(3, m.getItem());
    }
    for (int i = 0; i < m.getMoreCount(); i++) {
      out.writeTag(4, 2);
      out.writeUInt32NoTag(size(m.getMore(i)));
      write(m.getMore(i), out);
    }
  }

  private static int size(Inclusion m) {
    int size = 0;
    if (m.getIndex() != 0) {
      size += computeUInt32Size(1, m.getIndex());
    }
    if (m.getCount() != 0) {
      size += computeUInt32Size(2, m.getCount());
    }
    if (!m.getPath().isEmpty()) {
      size += computeBytesSize(3, m.getPath());
    }
    return size;
  }

  private static void write(Inclusion m, CodedOutputStream out) throws IOException {
    if (m.getIndex() != 0) {
      out.writeUInt32(1, m.getIndex());
    }
    if (m.getCount() != 0) {
      out.writeUInt32(2, m.getCount());
    }
    if (!m.getPath().isEmpty()) {
      out.writeBytes(3, m.getPath());
    }
  }
}
